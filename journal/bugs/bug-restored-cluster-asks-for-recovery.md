# After a restore, `up` asked for another recovery and had invalid tokens

- **Found by** an independent tester (a model).
- **Symptom:** `up` called the directory a copy, and both files in `tokens/` matched no credential.
- **Cause:** the restore marks its disks as copies, and created the directory like a new cluster's.
- **Fix:** `up` recognizes newly restored disks. The new directory starts with the restored credential table, so no token is generated.
- **Test:** `test_restore_of_many_increments_needs_few_files_and_no_further_step` in `tests/system/recovery/test_backup_safety.py`.
- **Cost:** none.
