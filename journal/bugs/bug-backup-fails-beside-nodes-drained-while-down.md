# `backup` failed beside two nodes that were drained while down

- **Found by** an independent tester (a model).
- **Symptom:** two nodes failed one after the other, and each became `drained`. `backup` still reported that they may have all copies of an audit record.
- **Cause:** only a running node confirmed its own drain. An [earlier fix](bug-audit-expected-keys-regressions.md) trusted its expected keys, which are a lower bound.
- **Fix:** from feature version 5, the publisher, and a node that reports the state `drained`, store the confirmation for it. That requires that the stopped, unconfirmed nodes cannot be a write quorum, and that every running node has confirmed its copies and has no replaced disk. The process may be only cut off, so a new drain deletes the confirmation, and so does an append to that node. A removal still compares the keys.
- **Test:** `test_backup_succeeds_beside_nodes_that_were_drained_while_down`.
- **Cost:** one read and one write of etcd per drain, and one call to each node per confirmation.
- **Not covered:** nodes of two zones that are down together, as drained nodes are after a rebuild of etcd. They can have the only copies. So can a stopped node and a disk that was replaced meanwhile.
