# `recover` counted just-repaired disks as missing

- **Found by** an independent tester (a model).
- **Symptom:** directly after `healthy`, it refused three intact disks without `--accept-data-loss`.
- **Cause:** a node polls the logs' health to record the repair of its disk, and `healthy` did not wait for that.
- **Fix:** the node reports `disk_repair_pending` until it has saved that record, and the cluster is not healthy meanwhile.
- **Tests:** `test_repaired_disks_count_as_soon_as_the_cluster_is_healthy`, `test_replaced_disk_counts_as_soon_as_the_cluster_is_healthy`.
- **Cost:** after a disk's replacement, `healthy` follows up to 0.5 s and 100 ms per node later.

`recover` also counts the absent disk of a drained node as missing, and that is correct. With two of four nodes killed, a batch was acknowledged by the
third and the drained one.
