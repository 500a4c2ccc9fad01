# Drained and stopped nodes block the confirmation of a revocation

- **Found by** an independent tester (a model).
- **Symptom:** with three of six nodes drained and stopped but not removed, a revocation or feed name applies but gets 503. Without etcd, the running nodes can also be too few to confirm tokens.
- **Cause:** the [fix of a revocation that a partition defeated](bug-draining-node-defeats-revocation.md) counts every listed node.
- **Fix:** the placement cannot tell a node that was drained and then stopped from one that was cut off and then drained. Each node therefore stores its *voters* in etcd:
  the nodes that are not draining, or none if it is draining itself. Without etcd it needs answers from half of them, or a peer's confirmation. After its commit, a change
  reads these sets. It needs a majority of the set of each node that has not saved it, and of the nodes that are not draining.
- **Quorum intersection:** let a change read the set V of node R, and let R lack the change and begin a confirmation after that read. R requires half of a set from before
  it writes that set until it has written another one and then read the table from etcd. That read would have given it the change, so R still requires half of V. A majority
  of V has saved the change, so one of the answers has it. An empty V confirms nothing, and a confirmation that a peer passes on comes with that peer's table.
  As before, a node that `remove-node` has removed is assumed to be stopped.
- **Tests:** `test_feed_is_named_while_half_of_the_nodes_are_drained_and_stopped` fails without the fix. `TableVotersTest` checks all sets of five nodes.
- **Cost:** two new etcd keys per node, written at its start and at each addition, drain or removal of a node. A draining node without etcd needs a peer that has a confirmation.
