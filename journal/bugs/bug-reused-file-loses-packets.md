# A file that was rewritten in place lost packets silently

- Found by: an independent tester (a model).
- Showed as: 7,640 of 8,000 packets, and old and new content joined in a ring.
- Cause: Only the size was checked, and only at the end of the file.
- Fix: After each read, the file's first 4 KiB and the 4 KiB before the offset are compared with what was read. A difference is an unknown loss, and the new content is a new file. The follower identifies a file by inode, birth time and first bytes, lists the directory on a thread, and passes an open, verified descriptor to the reader.
- Tests: tests/system/test_rotated_files.py: test_rewritten_file_is_one_loss_and_is_read_from_its_start.
- Cost: Two 4 KiB reads per 256 KiB. A rewrite states a loss even if every packet had been read, which cannot be known.
