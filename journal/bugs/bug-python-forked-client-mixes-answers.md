# A forked Python client returned other requests' answers

- **Found by** an independent tester (a model).
- **Symptom:** 144 of 200 calls in a multiprocessing pool returned another window.
- **Cause:** the workers inherited one keep-alive connection.
- **Fix:** the connection pool belongs to a process id; another process creates its own.
- **Test:** `test_forked_process_uses_its_own_connection` in tests/python_client/test_client_integrity.py.
- **Cost:** none.
