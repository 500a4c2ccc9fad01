# A backup never replaced an incomplete or damaged file

- **Found by** an independent tester (a model).
- **Symptom:** parts that were unreadable once were never copied, and one flipped bit stayed in all later backups, which exited with 0.
- **Cause:** a file was reused after a check of its size.
- **Fix:** each run reads the files that it keeps. It copies the range of a damaged one again, and merges the parts that have returned into an incomplete one, so a part that the cluster has lost since stays.
- **Test:** `test_backup_copies_the_parts_that_return_and_keeps_those_that_leave` in `tests/system/recovery/test_backup_safety.py`. `test_backup_copies_each_damaged_file_again_and_no_other` in `tests/system/recovery/test_backup_safety.py`.
- **Cost:** an increment reads the whole backup from its own disk. See [backup-identity.md](../backup-identity.md).
