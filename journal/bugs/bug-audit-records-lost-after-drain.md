# Removing drained nodes deleted audit records

- **Found by** an independent tester (a model).
- **Symptom:** 782 of 3,000 records were left, in a list that claimed to be complete.
- **Cause:** No status considered audit copies, and their repair took quadratic time.
- **Fix:** Each node indexes its file. It compares a digest per origin with the replicas, then keys, and sends what they lack. Until that succeeds for the current processes it reports `audit_copies_pending`, which `healthy`, `drained`, `safe_to_stop` and `remove-node` wait for. For a stopped node they wait for all running ones. If every holder of a record stops before it is drained, no running node knows of it; that is more than one failure per group.
- **Test:** `test_drain_waits_for_the_copies_that_a_disk_refused` in `tests/system/test_audit_faults.py`.
- **Cost:** About 80 bytes of memory per record, and two small calls per origin every 2 s.
