# A response's trailer aborted the command line

- **Found by** an independent tester (a model).
- **Symptom:** SIGABRT against a mock server.
- **Cause:** The client used the same parser as the server, with an unbounded input buffer.
- **Fix:** It uses `BoundedHttpParser` and a buffer of 128 KiB.
- **Test:** The server's `test_trailers_are_discarded` covers the shared parser; the tester's script was rerun for the client.
- **Cost:** None.
