# After `copytruncate`, a follower sent nothing and stated no loss

- **Found by:** an independent tester (a model).
- **Symptom:** 25,000 of 27,000 packets were missing without a loss. A `.hdr` file's hole would have been sent as packets from 0.0.0.0.
- **Cause:** Any invalid content over a capture was taken for `shred`.
- **Fix:** Only content of the capture's size, or of that size rounded up to 4 KiB, is. Anything else is an unknown loss, and so is each later rotated copy. A `.hdr` file that begins with 64 records of zeros, or a followed one with 2, is refused.
- **Tests:** `test_file_that_is_written_after_copytruncate_is_a_loss`, `test_hole_of_a_truncated_hdr_file_is_not_sent`.
- **Cost:** The packets after the hole stay unread, because it has no file header and can end within a record. `shred` on a file system with larger blocks is a false loss.
