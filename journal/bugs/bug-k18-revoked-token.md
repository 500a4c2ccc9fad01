# A cut-off node accepted a revoked token without a time limit

- **Found by** an earlier run, and reproduced by an independent tester (a model).
- **Symptom:** 200 for 90 s after the revocation.
- **Cause:** The table had no lease.
- **Fix:** A table is trusted for 10 s after etcd, or half of the nodes, confirmed it. A change is complete only on a majority, so those sets intersect, and a cluster without etcd keeps serving.
- **Test:** `test_tables_stay_trusted_without_etcd_but_not_without_peers_too` in `tests/system/test_credential_faults.py`.
- **Cost:** A cut-off node answers every token with 503, also for its metrics. Without etcd, each node calls every other once per poll.
