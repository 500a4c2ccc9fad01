# One bad sector in a spool stopped the feed

- **Found by** an independent tester (a model).
- **Symptom:** every `collect` with that spool exited with an I/O error. So did a corrupt file on a read-only disk.
- **Cause:** only a wrong checksum counted as damage, and the truncation that records the damage had to succeed.
- **Fix:** one function reads a spool file, and a missing, unreadable or corrupt one is damaged. Errors of permissions and resources are not. A start verifies the files that it cannot write, since nothing can have truncated them.
- **Test:** `tests/system/collector_streams/test_unreadable_spool.py`.
- **Cost:** a start reads a read-only spool once more. As with a corrupt frame, the run that finds an unreadable one exits, and the next one continues.
