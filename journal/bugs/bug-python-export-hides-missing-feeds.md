# Python's `export_file` discarded its cut

- **Found by** an independent tester (a model).
- **Symptom:** a CSV without one feed, and no way to learn that.
- **Cause:** the response's `Trafmat-*` fields were ignored.
- **Fix:** it returns them as an `ExportSummary`. It also writes the target of a link, keeps the group, and calls fsync
  before the rename; the last two have no test.
- **Test:** `test_export_file_states_its_cut_and_replaces_no_secret` in tests/python_client/test_client_integrity.py.
- **Cost:** one fsync per export.
