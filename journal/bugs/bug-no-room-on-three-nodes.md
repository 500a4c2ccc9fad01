# A slow node of three kept its tiles above 53% utilization

- **Found by:** an independent tester (a model).
- **Cause:** The others had to stay under 80% after the move.
- **Fix:** For a slow node, it suffices that they are under 70% before it. See [lagging-nodes](../lagging-nodes.md).
- **Test:** `SlowNodeOfThreeIsRelievedUnlessTheOthersAreBusy`
- **Cost:** The two others can saturate.
