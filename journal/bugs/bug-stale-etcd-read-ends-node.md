# One stale read of etcd ended a node

**Found by** reading the code, after a node once exited when an etcd member had been paused. That exit was not
reproduced with a real pause, so this is its probable cause, not a proven one.

**Symptom.** The node exits with "etcd was restored or rebuilt after this node started", although etcd is intact.

**Cause.** etcd reuses the request id when it retries a ReadIndex request, so a paused member can return a stale
linearizable read (etcd issue 20418, fixed in 3.4.42). Debian 12's 3.4.23 has that retry (etcd pull request 14269).
`HistoryGuard::check_failure` and `PlacementReplicator::load_record` each took one such response for a restore.

**Fix.** A read that fails the guard's condition, or returns an older placement than the node has, is repeated with a
delete of a key that never exists. etcd then evaluates it in the order of its raft log. Only the second response is
used. If there is none, the request fails and the next one is checked again.

**Test.** `tests/system/test_etcd_stale_read.py`, in which a proxy returns data of an earlier revision.

**Cost.** One more request and raft log entry per such read, and thus per poll while etcd is empty. No key, revision
or format changes, and an idle cluster writes nothing.

**Not covered.** The reads of a starting node are not confirmed, so a stale one can refuse that start.
`test_node_starts_despite_a_stale_read` shows it as an expected failure: a read of the node's branch key from before
its creation gives "this node is ahead of etcd". The next start succeeds. No fix was attempted.
It was [fixed later](../etcd-formatting.md#other-assumptions-about-etcd).
