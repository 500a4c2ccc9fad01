# The second restore of a manifest accepted a disk of the first

- **Found by** an independent tester (a model).
- **Symptom:** the feed continued from the old disk's end, without the parts of those frames.
- **Cause:** both restores had one cluster id, and a restored disk had no history.
- **Fix:** each restored disk begins a random history branch. The rebuilt etcd and later inventories accept only the branches that `recover` saw. See [backup-identity.md](../backup-identity.md).
- **Test:** `test_second_restore_refuses_the_disks_and_etcd_of_the_first` in `tests/system/recovery/test_backup_safety.py`. `SecondRestoreOfOneBackupExcludesTheStartedDisksOfTheFirst` in `recovery_test.cc`.
- **Cost:** none.
