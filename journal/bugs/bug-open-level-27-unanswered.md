# Small nodes left open level 27 unanswered

Found by an independent tester (a model).

- **Symptom.** Three nodes of 256 MiB with scans refused `level=27&index=open` for 120 s after one restart.
- **Cause.** A batch started every 1.2 s per level, although its predecessor still ran, so all became too old to be answers. The throttle refused them like one analyst's query. The detector then took the tiles of a node that was only busy.
- **Fix.** Partial: slow batches do not overlap, the levels take turns, a backlog does not limit them, and nothing moves without room. The first answer now comes after the rebuild, in 22 to 30 s on one core with three analysts; with twelve, there is still none ([overload-control](../overload-control.md)).
- **Test.** `QueryServiceTest.OpenLevelsTakeTurnsOnceABatchHasExpired`, `EvaluationThrottleTest`.
- **Cost.** In an overload, a query for `index=open` can wait 5.6 s for its batch before its 8 s begin.
