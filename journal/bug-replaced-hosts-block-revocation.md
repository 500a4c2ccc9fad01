# Drained and stopped nodes block the confirmation of a revocation

- **Found by** an independent tester (a model).
- **Symptom:** with three of six nodes drained and stopped but not removed, a revocation or feed name applies but gets 503. Without etcd, the running nodes can also be too few to confirm tokens.
- **Cause:** the [fix of a revocation that a partition defeated](bug-draining-node-defeats-revocation.md) counts every listed node. It stays, because that bug was worse.
- **Fix:** none; the error now names `remove-node`. A stopped node looks like one that is cut off with an old placement and still confirms the old table, and a firewall can also refuse connections. Three of six nodes that are cut off and then drained leave the same placement as three that are drained and then stopped, but are a read quorum that the other three do not intersect. Excluding a node therefore needs a new record in etcd that it knew of its drain.
- **Test:** the expected failure `test_feed_is_named_while_half_of_the_nodes_are_drained_and_stopped`.
- **Cost:** none.
