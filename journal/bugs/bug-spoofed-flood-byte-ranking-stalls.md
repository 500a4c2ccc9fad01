# Ranking a flood by bytes took quadratic time

Found by an independent tester (a model).

- **Symptom.** Level 24 took 135 s, against 0.1 s by packets. An abandoned drill-down kept its slot for ten minutes.
- **Cause.** Each page of keys decoded and sorted the whole cut. A computation of over 20 s continued for ten minutes without a request.
- **Fix.** The evaluator's exchange ranks all keys in one pass. A long computation stops 5 s after its last request. See [the design](../attacks-with-ports.md).
- **Tests.** `ClusterVolumeTest.AttacksAreRankedExactlyInABoundedNumberOfPasses`, `AnswerCacheTest.LongComputationStopsIfNoRetryArrives`.
- **Cost.** New request fields, from feature version 5. The exchange can spill 8 bytes per key. A retry after more than 5 s starts again. A `top` above 1,000 costs two to six times the CPU time on heavy-tailed traffic.
