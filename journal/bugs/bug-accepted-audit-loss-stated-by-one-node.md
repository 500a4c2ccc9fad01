# Only one node stated an accepted loss of audit records

- **Found by** an independent tester (a model).
- **Symptom:** while the node that had handled `remove-node --accept-data-loss` was down, listings looked complete, and a backup dropped the statement. No backup printed it.
- **Cause:** that node alone inherited the lost keys.
- **Fix:** it sends them to its replicas. `backup` warns of the lost keys whose records its directory lacks, which it learns from feature version 5.
- **Regression,** found by another tester: a replica that later failed seemed to have the only copy of that record, and was never `drained`. Drains and nodes of 0.4.0 also dropped the statement. etcd now lists the keys that each node has only inherited. The removal check ignores those, and listings read them. A rebuild of etcd forgets that list.
- **Test:** `test_node_with_the_only_copy_of_a_record_is_not_drained`, `test_backup_and_restore_after_the_loss_of_a_record`.
- **Cost:** three nodes instead of one need three syncs per reveal after such a loss.
