# Python's `export_file` replaced secrets

- **Found by** an independent tester (a model).
- **Symptom:** it replaced tokens, certificates, credentials and cluster.json.
- **Cause:** it recognized only the anonymization key.
- **Fix:** it recognizes the same kinds of file as the command line.
- **Test:** `test_export_file_states_its_cut_and_replaces_no_secret` in tests/python_client/test_client_integrity.py.
- **Cost:** none.
