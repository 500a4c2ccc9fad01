# A node that was added after a backup mixed two histories

- **Found by** an independent tester (a model).
- **Symptom:** sealed windows of the restored cluster had the packets of the abandoned one.
- **Cause:** a restore reuses epochs, so one segment id named two segments, and repair compared only their ranges.
- **Fix:** the node's disk has a branch that the restored etcd lacks, so the node is refused, and `recover` refuses to combine such disks ([etcd-history.md](../etcd-history.md)). `recover` also advances all epochs by 10^9, so a missing disk shares no id with later segments.
- **Test:** `test_node_that_was_added_after_a_backup_is_refused_after_the_restore` in `tests/system/test_etcd_loss.py`, and `RecoveryPlanTest.RecoveredLogsReuseNoEpochOfAMissingDisk`.
- **Cost:** the operator must erase that node's disk.
