# A late or repeated datagram at the start of a command was taken for a restart

- Found by: an independent tester (a model)
- Symptom: 10 of 1,000 IPFIX records counted. With sFlow, a late datagram gave a second false loss, and a copy counted twice.
- Cause: The cursor had only the end of each sequence, so every step backward was a restart.
- Fix: The cursor has the last 8 gaps, and keyed digests of the last 16 datagrams. A datagram of such a gap is decoded with the stored state, and its numbers are not tracked. A copy is a duplicate.
- Test: `test_late_datagram_of_the_previous_command_opens_no_gap` and `test_duplicate_of_the_previous_command_counts_once` failed before. The stream model now repeats datagrams.
- Cost: 160 bytes per cursor. The first command still states the late datagram as lost: it ends without it, and a stated loss is final.
