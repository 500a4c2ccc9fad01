# `export -o /dev/stdout` replaced the redirected file

- **Found by** an independent tester (a model).
- **Symptom:** `>> FILE` lost its earlier contents, and `--manifest FILE > FILE` the export.
- **Cause:** the links of /dev/stdout were followed to a regular file, which was renamed over.
- **Fix:** a name that leads to /proc/self/fd/N writes to that descriptor. A manifest in the export's own file is
  refused. Python refuses such names.
- **Test:** `test_export_changes_its_file_only_with_exit_code_0` in tests/python_client/test_client_integrity.py.
- **Cost:** none.
