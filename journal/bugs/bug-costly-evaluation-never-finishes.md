# An evaluation of over 60 s failed on every retry

Found by reading the code, after [a drill-down](bug-large-drill-down-never-finishes.md) of an independent tester (a model).

- **Cause.** Retries kept a query's evaluation alive, but all calls of a distributed evaluation had one deadline, 60 s after its start.
  A drill-down or heat map was also cancelled at its request's deadline. The known-issues test used one node, which has no such
  calls, so it never failed.
- **Fix.** The scan and each round have their own timeout. After a timeout, an evaluation that is still awaited restarts with twice
  the value. A drill-down or heat map that has run for 20 s continues for up to 10 minutes without a request.
- **Rejected.** Without any timeout, retries would join a blocked evaluation forever.
- **Tests.** `ShortTimeoutEvaluatorTest.*`, `AnswerCacheTest.OnlyALongComputationOutlastsItsRequest`.
- **Cost.** A scan or round of over 60 s is repeated. An abandoned drill-down of over 20 s holds its slot until it finishes.
