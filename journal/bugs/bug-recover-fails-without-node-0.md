# `recover --data-dir` failed after the removal of node 0

- **Found by** an independent tester (a model), in the fix of `up_restarts_removed_node`.
- **Symptom:** "Connection refused", on every attempt.
- **Cause:** the command took etcd's address from the first configuration file, which is no longer updated for a removed node.
- **Fix:** it takes the address from the local cluster that it has started.
- **Test:** `test_etcd_is_rebuilt_after_the_removal_of_node_0`.
- **Cost:** none.
