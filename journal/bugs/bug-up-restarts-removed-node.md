# `up` brought a removed node back

- **Found by** an independent tester (a model).
- **Symptom:** the node was up again after a reopening. `recover --data-dir --dry-run` also rewrote files.
- **Cause:** `up` started every consecutive configuration file, and a starting node always joined.
- **Fix:** a node whose disk lists it as a member refuses a placement without it. `up` skips the nodes that the newest saved membership lacks, and tolerates missing files. A dry run starts no etcd.
- **Test:** `test_removed_node_is_not_started_until_its_data_is_erased` in `tests/system/test_recover.py`, and `ClusterViewTest.RemovedNodeDoesNotReturnWithItsDisk`.
- **Cost:** adding the node again needs its data directory erased.
