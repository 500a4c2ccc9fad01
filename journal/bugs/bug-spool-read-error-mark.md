# One passing read error still discarded a spool file in two cases

- **Found by** an independent tester (a model), who tried [the previous fix](bug-passing-read-error-destroys-spool-file.md) on ext4. It was never released.
- **Symptom.** 6,000 of 24,000 packets were discarded, with an unknown loss, if the disk was read-only at the error, or if the file had had an error before a successful read.
- **Cause.** "Not writable" stood for "has failed before", and nothing cleared it.
- **Fix.** The mark is an empty file beside it, and a whole successful read clears it. An error that cannot be marked ends the collector.
  My first version kept the file's mode as the mark. A second tester made the inode itself unreadable, which has no mode, and the first error discarded the file.
- **Tests.** `test_successful_read_clears_an_earlier_read_error`, `test_read_error_on_a_read_only_disk_discards_nothing`, `test_file_survives_one_read_error_of_its_inode`.
- **Cost.** A bad sector on a read-only disk stops the collector until the disk is writable, as in 0.4.0. Two more system calls per file. Release 0.4.0 ignores the marks.
- **Also a cost,** which a third tester found: on a disk without free inodes the error cannot be marked either, so every start ends until an inode is free. Nothing is discarded.
