# A failed disk counted as writable

- **Found by** reading the code (a model).
- **Symptom:** after a failed `fdatasync` on one of three nodes, `safe_to_stop` was true for the other two, although no write quorum would remain. `/v1/ready` counted disks in the same way.
- **Cause:** only `disk_full` was checked.
- **Fix:** each node reports `disk_writable`, which is false for a full, stalled, unreadable or failed disk. Both checks use it.
- **Test:** `test_failed_disk_limits_safe_to_stop` in tests/system/test_status_faults.py.
- **Cost:** one more field in a node's status.
