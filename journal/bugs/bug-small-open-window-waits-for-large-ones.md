# An open window of level 17 waited 5 s for those of level 27

Found by an independent tester (a model), in unreleased code.

- **Symptom.** On one core, one analyst at open level 27 made queries of 10 ms at level 17 wait 5 s, or get 429.
- **Cause.** Once a batch expired, all levels took turns in one queue, whatever they cost.
- **Fix.** A level whose last batch took under 250 ms needs no turn.
- **Test.** The end of `QueryServiceTest.OpenLevelsTakeTurnsOnceABatchHasExpired`.
- **What remains.** A level in between still waits: level 25 took 6 s instead of the 2.6 s of 0.4.0.
