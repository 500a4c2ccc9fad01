# A long time range failed while etcd and one owner were down

- **Found by** an independent tester (a model).
- **Symptom:** every request waited 60 s and got 503.
- **Cause:** a job replaced only the nodes that the placement listed as down.
- **Fix:** it also replaces those whose calls have failed, with the substitutes of a hedge. A cut that is assigned to the holders of cells still follows only the placement.
- **Test:** `tests/system/failover/test_range_job_failover.py`.
- **Cost:** none.
