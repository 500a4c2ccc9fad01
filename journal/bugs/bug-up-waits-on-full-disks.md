# `up` stopped after 180 s on full disks

- **Found by** an independent tester (a model), in the fix of [ready-with-full-disks](bug-ready-with-full-disks.md).
- **Symptom:** no `cluster.json`, although the nodes answered queries.
- **Cause:** `up` waits for `/v1/ready`, which had begun to require free space.
- **Fix:** that 503 has the error `disk_full`, which `up` accepts. It is given only once every log has a leader.
- **Test:** `test_cluster_is_reopened_on_full_disks` in `tests/system/test_recover.py`.
- **Cost:** none.
