# A restore onto fewer nodes lost batches if one host was missing

- **Found by** an independent tester (a model).
- **Symptom:** `recover` warned of nothing, and windows got 410 "an operator has accepted the loss".
- **Cause:** each part was written once, so one node held more of a group than its parity covers.
- **Fix:** the restore asks repair's planner where each group's copies belong, so it has its full tolerance before a node starts.
- **Test:** `RestoreLayoutTest` covers all 511 subsets of nine nodes; `test_restore_to_fewer_nodes_survives_a_missing_disk_and_splits_the_log` in `tests/system/recovery/test_backup_safety.py`.
- **Cost:** a restore onto few nodes writes the copies that repair wrote later.
