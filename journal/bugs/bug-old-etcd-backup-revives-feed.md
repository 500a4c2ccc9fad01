# An old etcd snapshot undid a retirement

- **Found by** an independent tester (a model).
- **Symptom:** the cluster was healthy, and the retired feed acknowledged a batch.
- **Cause:** a change that rolled no segment left no trace on the disks that a start checked.
- **Fix:** nodes save etcd's state before `retire-feed` returns, and refuse an etcd without it ([etcd-history.md](../etcd-history.md)).
- **Test:** `test_snapshot_before_a_feed_change_is_refused` in `tests/system/test_etcd_loss.py`.
- **Cost:** see [etcd-history.md](../etcd-history.md).
