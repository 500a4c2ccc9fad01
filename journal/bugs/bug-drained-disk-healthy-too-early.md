# The cluster was `healthy` before a drained node's replaced disk counted

- **Found by** an independent tester (a model), in the fix of [repaired-disks-count-as-missing](bug-repaired-disks-count-as-missing.md).
- **Symptom:** directly after `healthy`, `recover` required `--accept-data-loss` with one other disk missing.
- **Cause:** the state `drained` bypassed the check of `disk_repair_pending`.
- **Fix:** the check applies to every node that reports the field.
- **Test:** `ClusterStatusTest.PendingRepairOfADrainedNodeIsNotHealthy`.
- **Cost:** as for any other replaced disk.
