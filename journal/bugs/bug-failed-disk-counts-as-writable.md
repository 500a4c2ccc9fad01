# A failed disk counted as writable

- **Found by** reading the code (a model).
- **Symptom:** none was reproduced. By reading, a node with a failed `fdatasync` counted toward the write quorum of `safe_to_stop` and `/v1/ready`. The test checks the new field.
- **Cause:** only `disk_full` was checked.
- **Fix:** each node reports `disk_writable`, which is false for a full, stalled, unreadable or failed disk. Both checks use it.
- **Test:** `test_failed_disk_limits_safe_to_stop` in tests/system/test_status_faults.py.
- **Cost:** one more field in a node's status.
