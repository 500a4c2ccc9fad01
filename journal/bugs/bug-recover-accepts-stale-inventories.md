# `recover` accepted the inventories of an earlier recovery

- **Found by** an independent tester (a model).
- **Symptom:** feeds lost the batches that were acknowledged between two recoveries, although all disks were intact.
- **Cause:** an inventory did not say which state of the disk it described, and nodes started on whatever `recover` wrote.
- **Fix:** each disk saves the process of every node, so `recover` refuses a file that predates one. If no disk can show that, the node refuses the rebuilt etcd ([etcd-history.md](../etcd-history.md)).
- **Test:** `test_outdated_inventories_are_refused_by_recover_or_else_by_the_nodes` in `tests/system/test_etcd_loss.py`, and `RecoveryPlanTest.OldCopyOfADiskIsMissingAndItsInventoryFileIsOutdated`.
- **Cost:** inventories of earlier releases must be written again. The inventory of an old copy of a disk must be left out.
