# A follower never read a short file that was written through `mmap`

- **Found by:** an independent tester (a model).
- **Symptom:** 0 of 160 packets, without a loss.
- **Cause:** A write to a dirty page changes no file time, so the listing kept the file's empty head.
- **Fix:** Each listing reads the first page of a file that has bytes but no record. A padded file is read again after its close.
- **Tests:** `test_writes_to_a_dirty_mapped_page_are_read`.
- **Cost:** One `open` and one read of 4 KiB for each such file and listing.
