# `safe_to_stop` ignored full disks

- **Found by** an independent tester (a model).
- **Symptom:** Stopping a "safe" node left one disk with space.
- **Cause:** A member counted as healthy until an append failed.
- **Fix:** The other eligible nodes must include a write quorum with free space.
- **Test:** `test_full_disks_limit_safe_to_stop_and_readiness`.
- **Cost:** None.
