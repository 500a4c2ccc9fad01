# `/v1/ready` ignored full disks

- **Found by** an independent tester (a model).
- **Symptom:** 200, while the next batch got `disk_full`.
- **Cause:** A log has a problem only while an append waits.
- **Fix:** It also asks nodes until a write quorum reports free space.
- **Test:** `test_full_disks_limit_safe_to_stop_and_readiness`.
- **Cost:** Usually up to eight more calls per request.
