# One stalled disk blocked the queries of split windows

- **Found by** an independent tester (a model).
- **Symptom:** only 503 for as long as the stall lasted, with `healthy` true.
- **Cause:** a tile owner waited for its own disk without a limit, and nothing measured that wait.
- **Fix:** the store measures the age of its oldest running operation, which a long queue does not raise. From 750 ms, local reads fall back to parity.
  From 1 s, the age counts as the delay that the overload detector compares. From 5 s, the node has a `problem` and refuses audits, so that its parts are repaired elsewhere.
- **Test:** `PartServiceTest.StalledDiskFailsLocalReadsAndItsPartsAreRestoredElsewhere`.
- **Cost:** a task and a timer per local read that misses the cache.
