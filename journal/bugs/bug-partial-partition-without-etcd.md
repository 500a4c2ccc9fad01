# A node that lost etcd and two peers stayed up, and those peers went down

- **Found by** an independent tester (a model).
- **Symptom:** Of five nodes, two healthy ones were `down` for as long as the fault lasted.
- **Cause:** Of the two ends of a broken link, the one that has lost more peers marks itself down first. Without etcd it cannot, so
  each of the other ends did.
- **Fix:** A witness also reports whether the target reaches etcd. A node whose only lost peer does not marks that peer down, after
  five successful polls of its own, so that the end of an etcd outage blames no one. A node that went down first rejoins without that
  peer. A node without etcd remembers its lost peers too, and rejoins only once it reaches them.
- **Test:** `PartitionTest.NodeThatLosesEtcdAndTwoPeersIsTheOneMarkedDown` and
  `FailureDetectorLinkTest.EndWithoutEtcdIsMarkedDownByTheOtherEnd`.
- **Cost:** One optional field in the probe response. The fault is resolved after up to 7 s instead of 4 s.
