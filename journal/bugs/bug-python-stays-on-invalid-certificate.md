# A Python client stayed on a node with an invalid certificate

- **Found by** an independent tester (a model).
- **Symptom:** 7 of 30 clients failed every call.
- **Cause:** the error was raised before the node index advanced.
- **Fix:** the call skips that node, and reports the certificate if no node is left.
- **Test:** `test_client_leaves_a_node_with_an_invalid_certificate` in tests/python_client/test_client_integrity.py.
- **Cost:** none.
