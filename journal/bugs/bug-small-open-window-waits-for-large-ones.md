# An open window of level 17 waited 5 s for those of level 27

Found by an independent tester (a model), in unreleased code.

- **Symptom.** On one core, one analyst at open level 27 made queries of 10 ms at level 17 wait 5 s, or get 429.
- **Cause.** Once a batch expired, all levels took turns in one queue, whatever they cost.
- **Fix.** A level needs no turn if one of its last three batches took under 250 ms. The tester's script then had 131 answers at level 17, the slowest in 0.35 s (one run).
- **What failed.** Judging by the last batch alone left 5 of 59 refused. Beside level 27 a cheap batch can take 350 ms, and the level then waited again.
- **Test.** The end of `QueryServiceTest.OpenLevelsTakeTurnsOnceABatchHasExpired`.
- **What remains.** A level in between still waits: level 25 took 6 s instead of the 2.6 s of 0.4.0. Costly levels now begin their turns two batches later; the recovery of small nodes was not measured again.
