# A node counted as drained just after its segment closed

- **Found by** seeds 13581 and 72564 of `LogSimulationTest.DrainedNodeCanBeRemoved`.
- **Symptom:** a draining node was reported as storing nothing, and its removal left a segment with one copy.
- **Cause:** the status combines the open segments with the last scan of the closed ones. A long chain is scanned in batches, so a segment that had just
  closed was in neither for up to two scans. The counts of degraded segments and the critical nodes had the same gap.
- **Fix:** a segment that closes is added at once to the last result and to the scan in progress.
- **Test:** `LogSimulationTest.MemberOfASegmentThatJustClosedIsNotDrained`.
- **Cost:** none.
