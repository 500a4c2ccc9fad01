# Healthy nodes seemed slow if half of the nodes had over three times the weight of the others

- **Found by:** an independent tester (a model).
- **Cause:** Speeds were divided by weights up to the upper median weight, which was then the high one.
- **Fix:** The reference weight follows the measured speeds. See [lagging-nodes](../lagging-nodes.md).
- **Test:** `NodesOfEqualSpeedAreNotSlowIfHalfOfThemHaveAHighWeight`
- **Cost:** None.
