# A backup that spanned a rollback kept a file with two histories

- **Found by** an independent tester (a model).
- **Symptom:** every command exited with 0, and restored windows had the packets that a forced takeover had discarded.
- **Cause:** the command noticed the rollback, but kept the files of that attempt, and compared only their last record.
- **Fix:** an attempt's files are kept apart from the newest manifest's, with the cluster id and the rollback epoch of their point, and are dropped when either has changed. The first backup at feature version 5 compares every record of a rolled-back log of 0.4.0 with the cluster. See [backup-identity.md](../backup-identity.md).
- **Test:** `test_backup_that_spans_a_rollback_has_only_the_new_history` in `tests/system/recovery/test_backup_safety.py`.
- **Cost:** a rollback discards that log's unfinished copy.
