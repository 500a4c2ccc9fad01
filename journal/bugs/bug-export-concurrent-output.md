# Overlapping exports left a truncated file

- **Found by** an independent tester (a model).
- **Symptom:** exit code 0, with a quarter of the export in FILE.
- **Cause:** both runs used `FILE.partial`, so one renamed the other's incomplete file.
- **Fix:** each run has a unique partial file. SIGHUP, SIGINT and SIGTERM remove it, and also what was written to a
  redirected file.
- **Test:** `test_overlapping_exports_do_not_share_a_partial_file` in tests/python_client/test_client_integrity.py.
- **Cost:** the partial file of a run that got SIGKILL is not removed by the next run.
