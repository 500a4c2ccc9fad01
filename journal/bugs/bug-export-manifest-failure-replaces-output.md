# A failed export had replaced its file

- **Found by** an independent tester (a model).
- **Symptom:** exit code 1 with a new FILE, if the manifest or standard error was not writable.
- **Cause:** the rename preceded steps that can fail.
- **Fix:** `ExportDestination` separates writing from committing. Both outputs are opened before the request, and FILE
  is renamed last.
- **Test:** `test_export_changes_its_file_only_with_exit_code_0` in tests/python_client/test_client_integrity.py.
- **Cost:** the manifest is renamed just before FILE, so it is new if only that last rename fails.
