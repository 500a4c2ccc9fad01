# Sealed windows contained discarded packets after a forced takeover

- **Found by:** an independent tester (a model), with `old_parts_survive_forced_takeover.py`.
- **Symptom:** on nodes that kept running, windows at the reused offsets got 200 with wrong byte counts, 500 or 400.
- **Cause:** `PartReader` sums local parts with `is_committed` without a manifest. The parts of discarded frames kept that flag until the audit deleted them, after the log had passed their offsets.
- **Fix:** `PartStore` clears all flags when the rollback count rises, as a restart does. Compaction and the quarantine no longer restore a flag that they copied earlier. By reading, a commit notice or a repair that was in flight during the whole takeover can still set one; that was not reproduced.
- **Test:** `test_nodes_that_keep_running_ignore_the_discarded_parts` (500 before the fix).
- **Cost:** after a rollback of any log, the first read of each older part needs its manifest.
