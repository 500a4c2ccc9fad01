# `recover` could undo a revocation

- **Found by** an independent tester (a model).
- **Symptom:** The first node to start filled the new etcd with its old or initial table.
- **Cause:** Inventories had no tables, and the initial table competed by its revision.
- **Fix:** `recover` stores the newest saved tables, with a revision above any on a missing disk. The initial table applies only if there is no other.
- **Test:** `test_recovery_keeps_changes_that_the_first_node_lacks`.
- **Cost:** Inventories hold the token hashes.
