# etcd members with an empty `ETCD_WAL_DIR` bootstrapped again

- **Found by:** an independent tester (a model). Also in 0.2.0.
- **Symptom:** two members without their write-ahead logs, started before the third, began a new Raft log over their old
  databases. Nodes then answered 503. If a peer was running, the refusal wrongly called `ETCD_DATA_DIR` empty.
- **Cause:** a current start id without a log was taken for an interrupted first start.
- **Fix:** `trafmat etcd` refuses a member whose database lists members but which has no log, and names both directories.
- **Test:** `test_member_without_its_write_ahead_log_is_refused_while_no_peer_runs`.
- **Cost:** none.
