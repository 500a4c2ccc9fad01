# Commands did not retry a truncated response

- **Found by** an independent tester (a model).
- **Symptom:** `trafmat follow` exited with 1 after one reset connection.
- **Cause:** buffered requests shared the rule of streamed exports, which forbids a retry after the first byte.
- **Fix:** a buffered request discards the partial body and retries. `follow` also accepts an empty cursor file,
  `--wait` and `--limit`.
- **Test:** `test_follow_command_repeats_a_truncated_response` in tests/python_client/test_client_integrity.py.
- **Cost:** none.
