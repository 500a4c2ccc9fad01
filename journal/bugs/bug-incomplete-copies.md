# A damaged compressed file was skipped, and an unfinished one hid lost samples

- Found by: an independent tester (a model).
- Symptom: A `0.pcap.gz` with 50,000 packets and a wrong checksum was skipped with exit code 0 beside a `0.pcap` of
  100. Beside a running `gzip`, 0 of 75 missing sFlow samples were stated.
- Cause: 4402e15 presumed a copy from names and times, read it, and discarded its error. The failed read also reset
  the exporters' sequence numbers.
- Fix: `is_incomplete_copy()` decompresses the file and compares its bytes with those of the original. An unfinished
  prefix is not read as an input, also by a follower. Every error of a listed file is reported.
- Test: `test_incomplete_copies_do_not_hide_missing_samples`,
  `test_damaged_file_with_packets_that_its_original_lacks_is_refused`
- Cost: A compressed file beside its original is decompressed once more. A follower still postpones any other damaged
  compressed file until its original is gone.
