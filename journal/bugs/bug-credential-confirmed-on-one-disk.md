# A new credential was confirmed by one disk

- **Found by** an independent tester (a model).
- **Symptom:** a rebuild of etcd without that disk lost it. In a partition, the other side answered its token with 401 instead of 503 (`new_token_gets_401_in_partition`).
- **Cause:** an addition needed only one saved copy, so that a refusal would not lose a token that the node had chosen. Both `recover` and the confirmation by peers assume a majority.
- **Fix:** every change of a table needs the majority.
- **Test:** `test_revocation_is_confirmed_only_once_a_majority_has_saved_it` in `tests/system/security/test_credential_faults.py`, which had asserted the weaker rule.
- **Cost:** an addition gets 503 without a majority of the nodes. `trafmat admin` chooses the token, so it can repeat the request.
