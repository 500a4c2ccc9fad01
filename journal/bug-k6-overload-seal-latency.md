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
