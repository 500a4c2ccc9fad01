# A past time was answered from packets that were sent after a rollback

- **Found by** an independent tester (a model): `history/past_time_changes_after_recovery`.
- **Symptom:** `at=TIME` gave 200 with other packets instead of 410.
- **Cause:** the node looked for rollbacks in its last view, of any age, and a new publisher serves views before it has polled the feeds.
- **Fix:** a view proves nothing for its stale feeds, or when it is over 1 s old; the feeds' truncations are read instead. The publisher serves no view between finding a rollback and publishing it.
- **Test:** `test_node_with_an_old_frontier_expires_a_discarded_time`.
- **Cost:** one request per leader on a node that has no recent view.
