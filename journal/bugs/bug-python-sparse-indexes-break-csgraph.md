# SciPy 1.13's csgraph refused `to_sparse`

- **Found by** an independent tester (a model).
- **Symptom:** `dijkstra` raised a dtype mismatch.
- **Cause:** the indexes were 64-bit.
- **Fix:** they are 32-bit where they fit.
- **Test:** `test_export_file_states_its_cut_and_replaces_no_secret` in tests/python_client/test_client_integrity.py.
- **Cost:** none. The test's check of the index type cannot fail with SciPy 1.10, which narrows indexes itself.
