# Padding completed an incomplete record

- **Found by:** an independent tester (a model).
- **Symptom:** `--follow` counted a packet that nobody sent. If the writer resumed, the rest of its file was refused.
- **Cause:** The zeros were released once another file existed, also one without packets.
- **Fix:** The last record before padding is incomplete if it decodes differently without its trailing zeros. Only a file with a packet ends a preallocated one.
- **Tests:** `test_padding_does_not_complete_a_record`, `test_successor_without_packets_does_not_end_a_preallocated_file`.
- **Cost:** A complete last record before padding is ignored, with a warning, if its destination ends with a zero byte and only zeros follow. The rule does not cover `.hdr` records or the samples within a datagram.
