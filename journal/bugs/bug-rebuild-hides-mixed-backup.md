# A rebuild of etcd hid that a backup of 0.4.0 may have two histories

- **Found by** an independent tester (a model).
- **Symptom:** 0.4.0 [mixed two histories](bug-backup-mixes-two-histories.md) in a file, and etcd was rebuilt. The first backup after the upgrade kept the file, and its restore had discarded packets.
- **Cause:** only logs with a rollback epoch were compared, and a rebuild resets that.
- **Fix:** the first backup at feature version 5 compares every log.
- **Test:** `test_backup_of_format_1_is_continued_only_by_its_cluster` checks the comparison. The tester's script needs the program of 0.4.0.
- **Cost:** that one backup reads all retained records from the cluster, without their parts.
