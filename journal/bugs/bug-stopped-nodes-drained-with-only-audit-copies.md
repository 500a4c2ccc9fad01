# Stopped nodes with the only copies of audit records were `drained`

- **Found by** an independent tester (a model).
- **Symptom:** three stopped nodes were drained and removed, and `/v1/audit` was empty and complete. Conversely, two nodes that were drained while down made `backup` fail although they had nothing of their own.
- **Cause:** the status and the removal asked only running nodes, and listings trusted only a node's own confirmation.
- **Fix:** the status and the removal compare a stopped node's [expected keys](../audit-expected-keys.md) with the running nodes. `remove-node --accept-data-loss` removes a lost disk, and listings then state the loss.
- **Undone:** listings and backups also trusted those keys, which [can be stale](bug-audit-expected-keys-regressions.md). The second symptom is open again.
- **Test:** `tests/system/security/test_audit_stopped_nodes.py`.
- **Cost:** each status reads one or two etcd keys for each stopped, draining node.
