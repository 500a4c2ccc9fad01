# A file that was listed without packets was sent first

- **Found by** an independent tester (a model). Release 0.2.0 had the order, but not the false loss.
- **Symptom:** `collect DIRECTORY` beside a rotating tcpdump sent the newest file before older ones. With sFlow, their 2,000 samples were stated as lost, and then sent.
- **Cause:** a file without packets sorts first, and could get packets before it was read.
- **Fix:** `open_next_input` moves such a file to its position by timestamp. A file that is opened without packets is read only up to that size.
- **Test:** `test_file_that_is_listed_without_packets_does_not_precede_older_ones`.
- **Cost:** packets that are written to an empty file after it is opened wait for the next run.
