# `safe_to_stop` ignores partitions among the other nodes

**Found by** an independent tester (a model). Release 0.4.0 has it too.

**Symptom.** One of three nodes was `safe_to_stop` although it alone reached etcd, or although the other two could not reach each other. Its stop ended all ingest.

**Cause.** The status judged etcd and the quorum by what the answering node could reach.

**Fix.** The remaining quorum must contain a node that reaches etcd, and omits both ends of every link whose calls have failed in the last 5 s. A node without etcd is a warning.
Rejected: pinging all peers for each status, which makes it slow and false under load.

**Test.** `ClusterStatusTest.StopIsUnsafeUnlessTheOtherNodesReachEtcdAndEachOther`. Both of the tester's scripts hold.

**Cost.** None measured. A cut link is known only once a call over it has failed.
