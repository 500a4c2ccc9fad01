# An isolated node answered anonymous clients without a limit

- **Found by** reading.
- **Symptom:** a node that reached neither etcd nor its peers answered cached windows to loopback clients without a token, also if it had [missed a restore](bug-paused-node-answers-discarded-history.md).
- **Cause:** only the check of a token looked at the credentials' lease.
- **Fix:** every GET of data needs that lease. The status, `/v1/node`, `/v1/ready` and the metrics stay available without a token.
- **Test:** `test_isolated_node_stops_answering_anonymous_queries`.
- **Cost:** such a node refuses anonymous queries after 10 s, as it does all others.
- **Not covered:** those 10 s, and half of the old nodes that run on together. They cannot tell a restore from an outage of etcd, during which they must answer.
