# A level-27 window of distinct addresses takes over 5 s on nodes of 256 MiB

Known from an earlier run; an independent tester (a model) wrote the script. Still open.

- **Cause.** Its full exchange needs about 25 rounds, and each round read all spilled layers again. The time was quadratic in the links.
- **Change.** The first round names all rounds. A shard with spilled layers encodes as many as it can index in one pass, and
  writes their messages to spill files. If a write or read fails, it reads the layers as before.
- **Test.** `SpilledExchangeTest.ManyRoundsReadSpilledLayersOnlyAFewTimes`.
- **Result.** On four processors the script's window took 25.8 s before, and 5.9 s afterward (11.6 s while the machine's load
  average was 42). Without other load on the cluster, `metrics=all` of such a window took 3.3 s. One node of 192 MiB needs 17 to 27 s.
- **Failed attempt.** A fixed 16 rounds per pass left that one node over 30 s, and did not bound the index of the messages.
- **Cost.** A shard writes its totals to disk once. `EvaluationRound` has a new field.

## Page faults

On one node of 192 MiB, the query took 9.6 s, with 14 s of system time and 6 s of user time. A busy small node is always within 96 MiB
of its limit, so it returned every freed page at once. It now does so only above 80% of the limit, and otherwise once per poll.
Spilled totals also share extents of 32 KiB, so that one pass serves all rounds. Together, these changes gave 3.8 s, with 2.8 s of system time, and
a peak of 168 instead of 159 MiB. Keeping free extents of up to 8 MiB gave 2.9 s, but had [higher peaks](../allocator.md) before.

## Backpressure

The script's feed and its analysts took processors from that evaluation, which still took 5.4 s.

- **Fix.** A node withholds credit once it has spent 1.5 s on an analyst's query for a newly sealed window, until that window is 5 s old.
  Held-back ingest seals no windows, so analysts cannot prolong the pause. It does not apply during a rebuild, or to requests for a full exchange.
- **Tests.** `SealLatencyTrackerTest.*`, `TileServiceTest.LateEvaluationOfANewWindow*`.
- **Result.** On four processors of a machine with a load average of 35, the script took 4.7 and 7.4 s, so it still fails at times. At a load average of 12 it took 3.3 s.
- **Cost.** Ingest can pause for 3.5 s at a time. This let [analysts stop ingest](bug-analysts-stop-ingest.md), so the rule is now narrower.
- **Still open.** A window whose evaluation needs over 5 s of all available processors is late even without ingest.

## Background evaluations

When level 27 seals, so do levels 24 to 26, and the publisher evaluates all four. Of a traced 10.7 s, the analyst's shard waited 3.8 s for memory behind those older evaluations, and shared the processors with them.

- **Fix.** They [wait for the analyst's evaluation](bug-k6-overload-seal-latency.md#bursts-and-background-evaluations).
- **Result.** The script took 4.5 and 5.9 s, against 8.3 s, so it still fails at times. The traced run had no wait for memory: the evaluation itself needs over 4 s on the four processors.
- **Failed attempt.** A deferral that ended when the window was 5 s old, or whenever memory was critical, gave 6.5 and 17.6 s.
