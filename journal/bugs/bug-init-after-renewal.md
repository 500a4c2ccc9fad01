# `init` failed after a node's removal and a certificate renewal

- **Found by** an independent tester (a model).
- **Symptom:** `cannot open site/node-0/node.toml`.
- **Cause:** The renewal recreates a deleted directory with only certificates, and `init` tested for the directory.
- **Fix:** It tests for `node.toml`.
- **Test:** `test_node_is_added_after_a_renewal_without_a_removed_node`.
- **Cost:** None.
