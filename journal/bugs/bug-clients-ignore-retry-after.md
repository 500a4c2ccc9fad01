# Neither client followed Retry-After

- **Found by** an independent tester (a model).
- **Symptom:** retries after 0.2 s and 0.02 s instead of 1 s.
- **Cause:** the field was never read.
- **Fix:** each call records when a node may be asked again, and tries the other nodes first.
- **Test:** `test_node_is_not_called_before_its_retry_after` in tests/python_client/test_client_integrity.py.
- **Cost:** if every node refuses, a call resumes up to 1 s later. It fails early if the wait exceeds its timeout.
