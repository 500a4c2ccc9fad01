# A backup of one node with a stalled disk had no audit record

- **Found by** an independent tester (a model).
- **Symptom:** it exited with 0, and `--prune` deleted the earlier copy.
- **Cause:** one unreachable node always counted as harmless, even the only one. A backup also never looked at its earlier audit records.
- **Fix:** the unreachable nodes must be fewer than a write quorum. Each backup merges the intact records of the previous one into the cluster's, so a record that the cluster loses stays in the backup.
- **Test:** `test_backup_omits_no_audit_record_that_one_node_hides_or_loses` in `tests/system/recovery/test_backup_safety.py`, and `EveryPairOfRecordSetsGivesItsUnion` in `tests/unit/server/backup_test.cc`.
- **Cost:** none.
