# `safe_to_stop` ignored etcd

- **Found by** an independent tester (a model).
- **Symptom:** Stopping a "safe" leader without an etcd quorum stopped its feed.
- **Cause:** The field described only the current segments.
- **Fix:** It needs an etcd member without a problem, and no loss of etcd's data.
- **Test:** `test_no_node_is_safe_to_stop_without_etcd` in `tests/system/test_status_faults.py`.
- **Cost:** None.
