# The Python client waited 5 s or 45 s for a paused node

- **Found by** an independent tester (a model).
- **Symptom:** in the TLS handshake, and while it sent a body larger than the socket buffers.
- **Cause:** only the wait for the first byte of a response was monitored.
- **Fix:** every write and read is monitored, and a connection gets the adaptive timeout of a probe.
- **Test:** `tests/python_client/test_client_liveness.py`.
- **Cost:** two changes of the socket's timeout for each system call. Where a handshake takes over 0.5 s, a new client's first attempts fail until that timeout has doubled enough.
