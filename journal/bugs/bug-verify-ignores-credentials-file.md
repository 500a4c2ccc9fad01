# `restore --verify` ignored `credentials.json`

- **Found by** an independent tester (a model).
- **Symptom:** it called a backup intact whose credentials could not be read.
- **Cause:** it checked only the files that the manifest names.
- **Fix:** it parses that file too.
- **Test:** `test_backup_copies_each_damaged_file_again_and_no_other` in `tests/system/recovery/test_backup_safety.py`.
- **Cost:** none.
