# A partial partition stopped a feed and the queries of all feeds

- **Found by** an independent tester (a model).
- **Symptom:** One of five nodes lost its links to two others, which went down. A feed then took no batch until the links healed, and its
  status advised a forced takeover, although two up nodes reached every member. If the two also lacked etcd, the first node could
  instead go down and rejoin up to six times in 20 s.
- **Cause:** Failure detection makes the up nodes reach each other, but a takeover also needs members that are down. The node that had
  lost them could be given the log, and kept it. A node also rejoined without any number of lost peers without etcd, but marks down only one.
- **Fix:** After a takeover fails for lack of copies, and after the restart delay, the leader probes the members of the open segments.
  If it misses some, up to eight other candidates probe those, and the one that reaches the most gets the log. A feed is pinned there
  until all nodes are up, because balancing would return it at once. No node reaches a lost host, so such a log stays and can be forced.
  A node that misses two peers without etcd does not rejoin.
- **Test:** `LogHandoverTest` and `PartitionTest.NodeThatLosesTwoPeersWithoutEtcdDoesNotRejoin`, both seen to fail without the fix, and
  `PinnedFeedTest`. `FailureDetectorRandomTest.PartialPartitionLeavesUpNodesThatAllReachEachOther` checks the detector's part.
- **Cost:** One optional field in the placement. The handover follows one failed takeover of 3 s, and until then the status can still
  advise a forced takeover. While members are silent, each retry starts up to 0.75 s later. A pinned feed does not move for balance.
  A draining or overloaded node receives no log, even if it alone reaches the members.
