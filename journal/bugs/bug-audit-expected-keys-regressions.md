# Four faults of the expected keys of audit records

- **Found by** an independent tester (a model), in the commit that added the [expected keys](../audit-expected-keys.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a reveal during an outage of etcd, its three stopped holders were drained. The listing looked complete, and a backup succeeded, without the record. | A stale key counted as a node's confirmation. | Undone: only the node itself confirms. | `test_stale_expected_keys_do_not_make_a_listing_complete` |
| After one lost record, every backup failed while any node was down. | Nothing distinguished a final loss from a record on the stopped node. | A newly absent key sets `audit.incomplete`, like other damage. That marker ends once all nodes have compared their copies, and only it blocks a backup. | `test_backup_and_restore_after_the_loss_of_a_record` |
| A restore erased the statement of a loss. | The backup had no lost keys. | From feature version 5, a backup has a line `lost TIME CHECKSUM` in place of such a record, unless an earlier backup supplies it. A node reads it as an expected key. | The same |
| A reveal waited for three syncs, and got 503 at 2 s each. | `audit.expected` was synced after each append. | It is synced only while it has lost keys; the records determine the others. | `AuditFileTest.AppendSyncsOnlyTheRecord` |

- **Cost:** two nodes that were drained while down, or before a rebuild of etcd, make `backup` fail again, as in 0.4.0. A node with lost keys still needs three syncs per append, and has the marker after each start until all nodes are up.
- **Open:** holders with stale keys can be removed, as in 0.4.0. Refusing whenever the stopped nodes can be a write quorum would turn the removal of any two failed nodes into a permanent statement of loss.
