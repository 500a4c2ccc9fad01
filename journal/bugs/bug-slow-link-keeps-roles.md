# A node with a slow link or disk, or three stalled nodes of eight, kept their roles

- **Found by:** an independent tester (a model).
- **Cause:** Cooldowns protected every node after a failure or an overload, and a delay that over a quarter of the nodes shared singled out none.
- **Fix:** Only a node's own rebuild or a dominant feed excuses a delay, and a stalled process counts as slow. See [lagging-nodes](../lagging-nodes.md).
- **Test:** `test_three_slow_nodes_of_eight_lose_their_tiles_within_10_seconds`, `NeitherAFailureNorAnOverloadProtectsAnotherLateNode`
- **Cost:** Up to four nodes can be overloaded at once for a delay.
