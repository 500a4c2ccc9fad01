# Commands reported a dead node instead of a running node's refusal

- **Found by** an independent tester (a model).
- **Symptom:** With two of three hosts down, `trafmat status` usually printed only `Connection refused`.
- **Cause:** The client returned the last attempt's error, and a dead node, which has no `Retry-After`, gets most attempts.
- **Fix:** After the timeout, it prefers the error of a node that answered its last attempt.
- **Test:** `tests/system/test_command_errors.py`.
- **Cost:** None.
