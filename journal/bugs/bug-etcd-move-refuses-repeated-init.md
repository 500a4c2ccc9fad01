# Step 1 of moving an etcd member failed as printed

- **Found by** an independent tester (a model).
- **Symptom:** `init` refused an unchanged `--set`, and failed halfway if a removed node's directory had been deleted.
- **Cause:** it refused any `--set` without comparing it, and needed the file of every listed node.
- **Fix:** it refuses only settings that differ, skips deleted directories, and reads all files before it writes one.
- **Test:** `test_etcd_member_moves_with_unchanged_settings_and_without_a_removed_node` in `tests/system/test_init.py`.
- **Cost:** none.
