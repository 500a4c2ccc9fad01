# `trafmat etcd` refused a member with `ETCD_WAL_DIR`

- **Found by:** an independent tester (a model). A regression from 0.2.0.
- **Symptom:** each restart of an intact member exited with "ETCD_DATA_DIR is empty".
- **Cause:** the launcher looked for the write-ahead log only in `member/wal`.
- **Fix:** it reads `ETCD_WAL_DIR` as etcd does. A log beside an erased data directory is refused with a message that names both.
- **Test:** `test_member_with_a_wal_directory_restarts_only_with_both_directories`.
- **Cost:** none.
