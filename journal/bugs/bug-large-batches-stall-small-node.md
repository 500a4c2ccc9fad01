# The largest batches stalled a small node's other feeds

- **Found by** an independent tester (a model).
- **Symptom:** on a node of 192 MiB, batches of 2^22 distinct links delayed another feed's batches by over 7 s, and small queries got 429.
- **Cause:** a [memory fix](bug-paused-peer-exceeds-memory-limit.md) made jobs wait 5 s above the critical use, which such a job exceeds by itself.
- **Fix:** that wait is undone, together with its test. In one run each on one and three nodes, the slowest other batch then took 4.5 s.
- **Test:** `ConcurrencyTest.JobThatAloneExceedsTheCriticalUseStartsAtItsTimeout`.
- **Cost:** the memory peaks in that fix's journal were measured with the longer wait. One node took 24 large batches in 40 s, against 37 before that fix.
- **Independent check (a model):** that test had a timeout of 0, so it could not notice a job that never waits above the critical use. It now requires the wait,
  also beside other work, and `JobAboveTheCriticalUseWaitsUntilMemoryIsFreed` restores the rest of the removed test. Both fail without the wait, and the first with the longer one.
