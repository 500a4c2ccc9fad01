# After `copytruncate`, a follower sent nothing and stated no loss

- **Found by:** an independent tester (a model).
- **Symptom:** 25,000 of 27,000 packets were missing without a loss. A `.hdr` file's hole would have been sent as packets from 0.0.0.0.
- **Cause:** Any invalid content over a capture was taken for `shred`.
- **Fix:** Only content of the capture's size, or of that size rounded up to 4 KiB, is. Anything else is an unknown loss, and so is each later rotated copy. A `.hdr` file that begins with 64 records of zeros, or a followed one with 2, is refused.
- **Tests:** `test_records_that_prove_no_link_type_are_a_loss`, `test_hole_of_a_truncated_hdr_file_is_not_sent`.
- **Cost:** The packets after the hole stayed unread until [a later fix](bug-copytruncate-packets-unread.md). `shred` on a file system with larger blocks is a false loss.
