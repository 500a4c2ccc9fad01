# After a restore, retention deleted the whole history at once

- **Found by** an independent tester (a model).
- **Symptom:** 4% of new data expired four of five level-27 windows. A restore of 400 increments also opened over 1,000 files.
- **Cause:** each backup file became one segment, of any size, and nothing bounded the pending closes.
- **Fix:** segments end at the original `segment_size`, and at a sixteenth of the log's size and age. See [backup-identity.md](../backup-identity.md).
- **Test:** `RestoreLayoutTest` in `tests/unit/server/backup_test.cc`; `test_restore_of_many_increments_needs_few_files_and_no_further_step` in `tests/system/recovery/test_backup_safety.py`.
- **Cost:** none.
