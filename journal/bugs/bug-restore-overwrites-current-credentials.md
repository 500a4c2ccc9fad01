# `restore` overwrote the file of `--credentials`

- **Found by** an independent tester (a model).
- **Symptom:** a revoked token revealed addresses after the restore, and the only record of the revocation was gone.
- **Cause:** the restore replaced each data directory's `credentials.json`, and read `--credentials` afterward.
- **Fix:** it keeps a table that is not older than the backup's, and refuses a damaged one. It checks the credentials, the directories, etcd's data and every byte that it needs before it writes.
- **Test:** `test_restore_checks_its_inputs_first_and_keeps_later_revocations` in `tests/system/recovery/test_backup_safety.py`.
- **Cost:** a restore reads its share of the backup twice.
