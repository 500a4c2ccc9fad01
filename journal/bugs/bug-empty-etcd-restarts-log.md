# A running leader restarted its log in an emptied etcd

- **Found by** an independent tester (a model).
- **Symptom:** an idle feed acknowledged new batches from sequence 0, and `recover` kept only one of the two histories.
- **Cause:** an absent head meant a new log, and a takeover that a disk refused was retried with other members.
- **Fix:** every etcd request is conditional on the state that the process has seen ([etcd-history.md](../etcd-history.md)). A log without open segments asks the nodes first, and a disk's objection is recorded in the head.
- **Test:** `test_running_nodes_write_no_log_to_an_emptied_etcd` in `tests/system/test_etcd_loss.py`, `EtcdHistoryTest`, and `LogSimulationTest.LogWhoseMetadataIsLostNeverStartsAgain`.
- **Cost:** see [etcd-history.md](../etcd-history.md).
