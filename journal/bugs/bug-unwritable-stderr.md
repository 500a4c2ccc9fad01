# A failed write to standard error aborted a collector

- **Found by** an independent tester (a model).
- **Symptom:** SIGABRT at the first `retrying:` line, or SIGTERM was ignored.
- **Cause:** `fmt::print` throws after a failed write.
- **Fix:** `print_diagnostic` ignores the failure, in all commands. Retries are no longer printed on the event loop.
- **Test:** `test_unwritable_standard_error_does_not_stop_a_collector`.
- **Cost:** none known.
