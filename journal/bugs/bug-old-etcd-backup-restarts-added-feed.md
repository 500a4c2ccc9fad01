# With an old etcd snapshot, an added feed restarted at sequence 0

- **Found by** an independent tester (a model).
- **Symptom:** the nodes served without the feed, and after `add-feed` it acknowledged other content.
- **Cause:** an old etcd was noticed only by the members of a new segment.
- **Fix:** nodes save etcd's state before `add-feed` returns, and refuse an etcd without it ([etcd-history.md](../etcd-history.md)).
- **Test:** `test_snapshot_before_a_feed_change_is_refused` in `tests/system/test_etcd_loss.py`.
- **Cost:** see [etcd-history.md](../etcd-history.md).
