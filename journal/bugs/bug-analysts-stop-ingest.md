# Analysts' load stopped ingest

- **Found by** an independent tester (a model). Under heavy query load, ingest was stopped for 60% of the time.
- **Cause.** Since `928f261`, any [slow query for a newly sealed window](bug-k4-seal-latency-small-nodes.md#backpressure) withheld the credit of all
  of a node's feeds, even if other analysts had made it slow.
- **Fix.** A query pauses only the feeds that it selects, and only if they already lacked credit and no other query runs. With that rule
  alone, a level-27 window on nodes of 256 MiB took 7 to 16 s. Such a window therefore also pauses its feeds beside up to three other queries, once in 30 s.
- **Tests.** `SealLatencyTrackerTest.*`, `TileServiceTest.LateEvaluationOfANewWindowWithholdsOnlyTheCreditOfAnOverloadedFeed`, and the slow
  `test_slow_queries_for_new_windows_do_not_stop_another_feed`, which got status 429 before. The tester's script was lost.
- **Cost.** Under query load, a sealed window can be late where a pause would have helped. A query for a new level-27 window can still pause
  its feeds for 3.5 s in 30 s.
- **Result.** On a machine with a load average near 50, that window took 15.1 and 6.6 s, so it is [still late](bug-k4-seal-latency-small-nodes.md).
  [Overloaded nodes](bug-k6-overload-seal-latency.md) answered within 4.5 s in one run.
