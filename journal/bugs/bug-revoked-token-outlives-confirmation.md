# A cut-off node accepted a revoked token after the confirmation

- **Found by** an independent tester (a model), from the journal.
- **Symptom:** for up to 10 s after the 200, or 55 s at 400 nodes.
- **Cause:** a revocation waited 2 s for a silent node, whose lease lasts five times as long.
- **Fix:** it waits until the leases of silent nodes and voters have ended, as the move of a feed name does.
- **Test:** `test_revocation_returns_only_once_a_cut_off_node_refuses_the_token` in `tests/system/security/test_credential_faults.py`.
- **Cost:** while any node is down, the response takes 10 s instead of 2 s (55 s at 400 nodes). The other nodes apply the revocation at once. Above about 680 nodes the wait exceeds the command's response timeout of 90 s (computed).
