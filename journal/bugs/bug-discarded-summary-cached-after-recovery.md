# Nodes answered with a discarded window after a rollback

Found by an independent tester (a model).

- **Symptom.** After `recover --accept-data-loss`, every node answered a new window with the discarded one's metrics. After a forced takeover, all caches stayed until a restart.
- **Cause.** Caches are keyed by offsets, and nothing emptied them. A view from before the publisher's rollback let a stored summary into the cache.
- **Fix.** A [rollback count](../rollback-count.md) in every RPC message.
- **Test.** `test_nodes_that_keep_running_drop_the_discarded_windows`, `RollbackTest`.
- **Cost.** See the entry on the count.
