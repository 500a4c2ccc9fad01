# `up` did not reopen full disks while a collector was waiting

- **Found by** an independent tester (a model), in the fix of [up-waits-on-full-disks](bug-up-waits-on-full-disks.md).
- **Symptom:** no `cluster.json`, and `up` stopped the cluster after 180 s.
- **Cause:** once a record waited for space, `/v1/ready` gave its log's problem as `unavailable`, and `up` accepts only `disk_full`.
- **Fix:** the error is `disk_full` if no log has another problem.
- **Test:** `test_readiness_error_is_disk_full_while_a_batch_waits_for_space`.
- **Cost:** one new field in the RPC message `LogStatus`.
