# A delayed attempt to add a credential made its revoked token valid

- **Found by** an independent tester (a model).
- **Symptom:** A client repeated an addition on another node and then revoked the credential. The first node, paused or cut off until then, added it again.
- **Cause:** The table forgot a revoked token, and a node executed requests that their clients had abandoned. A delayed removal, feed name or drain likewise undid later changes.
- **Fix:** The table keeps the hashes of the last 4,096 revoked tokens and refuses them with 409. A node also drops a change of credentials, feed names or draining if, after reading etcd, it finds that the client has disconnected.
- **Test:** `tests/system/test_delayed_admin_requests.py`.
- **Cost:** The credential table has format 2 and up to 270 KiB more. A revoked token cannot be reused. A client that half-closes its connection waits 1 s for these changes.
- **Limit:** A removal, name or drain whose disconnect reaches the node later, as through a proxy, still applies late. Excluding that needs a revision in the request.
