# `recover` counted just-repaired disks as missing

- **Found by** an independent tester (a model).
- **Symptom:** directly after `healthy`, it refused three intact disks without `--accept-data-loss`.
- **Cause:** not traced. Probably a node records the repair of its disk only after the status has become healthy.
- **Fix:** none was tried; the bug is open.
- **Test:** `test_repaired_disks_count_as_soon_as_the_cluster_is_healthy`, which is expected to fail at times.
- **Cost:** none.
