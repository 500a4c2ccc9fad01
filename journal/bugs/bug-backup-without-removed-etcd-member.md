# `trafmat etcd` refused a backup that was taken while a member was removed

- **Found by** an independent tester (a model).
- **Symptom:** the members reported a move that had not happened.
- **Cause:** each configured peer URL that the restored database lacked was taken for a move.
- **Fix:** each start records the configured peer URLs in `member/trafmat-peer-urls`, which is part of a backup. Only a URL that is neither there nor in the database is a move.
- **Test:** `test_backup_without_a_removed_member_is_restored`.
- **Cost:** one more file in etcd's data directory.
