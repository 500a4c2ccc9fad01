# Overloaded nodes kept acknowledging while sealed windows were late

Known from an earlier run; an independent tester (a model) wrote the script. Five nodes on one processor answered a sealed level-22 window after 7 to 10 s.

- **Cause.** Ingest was already held back by late seals, but seals took 20 parts of the workers' time and queries 3.
- **Fix.** Queries have the same weight as seals on the workers. An overload then delays the seals, which withholds credit.
  Connections and scans keep their weights.
- **Test.** `WorkerPoolTest.SaturatedSealsLeaveQueriesAnEqualShare`.
- **Result.** The slowest window took 4.8 and 3.9 s in two runs, against 9.2 s. Ingest took 14 and 11 s, against 13 s.
  A heavier overload or a larger window can still take over 5 s.
- **Cost.** On saturated processors, analysts can take half of the seals' time instead of an eighth.

A later run still took 6.8 s. With [backpressure from late evaluations](bug-k4-seal-latency-small-nodes.md#backpressure), two runs took 3.5 and 3.4 s, and ingest 11 and 13 s.

**Still open.** At a load average near 40, the slowest windows of alternating runs took 9.5 and 23.8 s with that backpressure, and 15.5 and 6.4 s
with its [narrower rule](bug-analysts-stop-ingest.md); 0.2.0 took 12.3 s in one run. With a second analyst, which disables that rule,
`test_overloaded_nodes_answer_two_analysts_within_5_seconds` took 24.2 s.

On a busier machine, that test took 21 and 57 s before the [changes to rebuilds](bug-queries-starve-rebuilds.md), and 33, 54 and 61 s after them. The script took 7.5 s.
The rule for pauses was not changed.

## Bursts and background evaluations

Each phase of each shard was timed under the workload of that test. An idle cluster answers its query in 0.9 s; the overloaded one took 7 to 18 s.

- **Causes.**
  - Credit depended on the age and bytes of deliveries, and a split frame's notice has no bytes. A feed with credit committed up to 16 million packets at once.
    Seal delays reached 1.6 s, and two nodes began rebuilds without any fault. A rebuilding owner withholds no credit.
  - A second analyst, or a `top` above 100, disabled the pause, and a pause ended before the last reduction.
  - The publisher's evaluations, of up to 16 times as many packets, took the processor time that a pause freed. Being older, they also had precedence for memory and exchange slots.
- **Fix.** On saturated workers, a feed has about one frame between admission and delivery. A feed at that limit pauses after 0.5 s of a query for its new window, beside up to three other queries.
  Background evaluations wait for such a query between their jobs (`Deferral`). Token buckets limit the pauses.
- **Tests.** `TileServiceTest.OnlySaturatedWorkersLimitTheUncommittedPacketsOfAFeed`, `SealLatencyTrackerTest.*`, `DeferralTest.*`, `EvaluatorTest.BackgroundEvaluationIsDeferredUntilAnAnalystJoinsIt`.
- **Result.** The script holds: 2.9 and 3.0 s in two runs. The limit on frames with a pause after 1.5 s, and without the deferral, left 4 to 9 s.
- **Cost.** The script's ingest takes 21 s instead of 11 to 13 s, and the test's workload gets about 6 instead of 10 million packets/s. While queries and overload last, peaks and stored summaries
  are delayed further, up to 50 s in that workload. `bench reference` with three nodes on four processors kept its 40 million packets/s, with a p99 acknowledgement latency of 396 instead of 416 ms.
- **Still open.** The test passed in one run and took 13.0 s in another, beside a build; that run was not traced. In two traced runs, 75 of 76 queries took 1.4 to 4.3 s, and a run's first one 5.1 s.
  Leads: a pause does not stop the parts that collectors upload ahead of their commits, and deferred evaluations keep their layers, so that a node nears its memory budget after 35 s.
