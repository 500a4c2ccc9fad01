# Small nodes left open level 27 unanswered

Found by an independent tester (a model).

- **Symptom.** Three nodes of 256 MiB with scans refused `level=27&index=open` for 120 s after one restart.
- **Cause.** A batch started every 1.2 s per level, although its predecessor still ran, so all became too old to be answers. The throttle refused them like one analyst's query. The detector then took the tiles of a node that was only busy.
- **Fix.** Large batches do not overlap, a summary stays an answer for 10 s, each node admits its own shards, and rebuilds have a fixed share of the workers. With twelve analysts on one core, the first answer comes after 6.6 s, or 14 s if each of their queries moves the open cut ([shard-admission](../shard-admission.md)). Turns of the levels had given 22 to 30 s with three ([overload-control](../overload-control.md)).
- **Test.** `test_level_27_is_answered_within_15_seconds_of_a_restart`, `SlowSummaryIsAnAnswerIfItsCutWasSupersededOnlyRecently`.
- **Cost.** In an overload, a query for `index=open` can wait 5 s for its batch.
