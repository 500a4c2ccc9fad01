# After `recover`, stopped drained nodes kept the cluster from forming

- **Found by** an independent tester (a model).
- **Symptom:** no log got a leader.
- **Cause:** formation needed a majority of all listed nodes.
- **Fix:** nodes that are draining and down do not count.
- **Test:** `PlacementTest.FormationDoesNotWaitForStoppedDrainingNodes`.
- **Cost:** none.
