# Starting again with an empty cluster restores revoked tokens and removed nodes

- **Found by** an independent tester (a model).
- **Symptom:** after the runbook's procedure, a revoked token of `init` was valid again. If half of the initial nodes had been removed, the new cluster accepted no batch.
- **Cause:** the procedure erases every record of both changes, and a new cluster starts from the configuration.
- **Fix:** the procedure keeps the newest credentials of any node, and removes the absent nodes. A second tester showed that keeping each node's own was not enough. The testers' three scripts perform earlier steps, after which nothing can tell the cluster from a first installation, so they still fail.
- **Test:** `test_empty_cluster_keeps_revocations_and_omits_removed_nodes` performs the new steps. It fails without either of them.
- **Cost:** two more steps.
