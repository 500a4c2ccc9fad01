# A pipe of samples with a spool neither used nor stored sequence numbers

- Found by: a review of the known issues, and then reproduced.
- Symptom: With `--spool-dir`, a running capture's pipe of sFlow or IPFIX had three faults. The next file stated all its samples as lost.
  A gap before it was not stated. A collected IPFIX file that had needed an earlier template counted twice when it was piped.
- Cause: Such a pipe is buffered without a session of its own, so it had neither the feed's cursors nor their key.
- Fix: If the spool's session is open, the collector fetches the cursors, and waits as for a repeat if one has the same first record.
  A pipe that began during an outage still has no sequence numbers, so no gap is measured across it, as for a capture of 0.2.0.
- Test: `test_spooled_pipe_continues_the_templates_and_sequence`, `test_spooled_pipe_of_a_file_that_needed_an_earlier_template_counts_once`,
  `test_samples_that_were_piped_during_an_outage_are_no_loss`
- Cost: One call of at most 3 s at the pipe's first sample, and a sample cursor in each of its frames.
- Second fix: A pipe that began during an outage now [stores its sequence numbers](bug-socket-forgets-exporters.md) as a socket does.
  `test_capture_after_a_buffered_pipe_keeps_the_templates_and_states_a_gap[5]` failed before.
- Open: During an outage the stored templates and ports are unavailable. Waiting would block the capture program, and the spool
  must not hold undecoded datagrams, which have real addresses. A copy of the state in the spool would not cover an earlier command
  without that spool; it was not implemented. `test_piped_ipfix_records_count_by_the_template_of_an_earlier_command` is expected to fail.
