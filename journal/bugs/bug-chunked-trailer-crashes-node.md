# A trailer field ended the node

- **Found by** an independent tester (a model).
- **Symptom:** One request without a token, with a trailer of 70,000 bytes, aborted the node.
- **Cause:** Beast applies its header limit to no trailer, and throws from a completion handler when it stores a field of 64 KiB. No coroutine can catch that.
- **Fix:** `BoundedHttpParser` discards trailers. An exception in routing or in a handler now gives 500.
- **Test:** `test_trailers_are_discarded` in `tests/system/test_connection_limits.py`.
- **Cost:** None.
