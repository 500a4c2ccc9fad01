# Outdated or missing stored voters

- **Found by** an independent tester (a model).
- **Symptom:** three cases. Two cut-off nodes that were removed while running accepted a revoked token (`removed_nodes_accept_revoked_token`). A revocation applied but got 503 after a failed node's peer was removed (`stale_voters_block_revocation`), and after `recover` with three of six nodes drained and stopped (`drained_nodes_block_revocation_after_recover`). The second is new with [stored voters](bug-replaced-hosts-block-revocation.md).
- **Cause:** a stopped node and a cut-off one look alike. `remove-node` is the only statement that a node has stopped.
- **Fix:** open; no code was changed. Counting the voters of removed nodes would close the first case, but refuse every revocation for good once half of them are replaced. Ignoring the listed, drained nodes would close the others, but let cut-off ones accept a revoked token. The stored voters stay, because [the bug that they close](bug-added-node-defeats-revocation.md) is worse than a 503 that names its remedy.
- **Test:** the three expected failures of `test_revocation_quorums.py`.
- **Cost:** none.
