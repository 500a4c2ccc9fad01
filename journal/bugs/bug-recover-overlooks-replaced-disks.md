# `recover` counted replaced disks as present

- **Found by** an independent tester (a model).
- **Symptom:** it rebuilt a feed without its acknowledged batches, and gave no warning.
- **Cause:** any record on a disk overrode its mark of a pending repair, because the first disk of each node had that mark too.
- **Fix:** only a disk that replaces another, or is an old copy, gets the mark, and the mark decides.
- **Test:** `RecoveryPlanTest.DiskThatAwaitsRepairIsMissingEvenWithNewRecords`.
- **Cost:** a node with the mark asks for the logs' status about once per second instead of backing off to 30 s.
