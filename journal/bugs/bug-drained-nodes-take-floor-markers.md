# After a drain, `recover` reported expired packets as lost

- **Found by** an independent tester (a model).
- **Symptom:** it refused intact disks without `--accept-data-loss`.
- **Cause:** only nodes that deleted a segment, or were audited, got the floor marker. It left the cluster with them.
- **Fix:** the holders of the oldest segment get it whenever the floor advances, and so does the target of that segment's repair.
- **Test:** `RecoveredFloorTest.FloorMovesToNewNodesWithTheOldestSegment`. The whole case was also run once on six processes, before and after the fix.
- **Cost:** up to three more requests per advance of a floor.
