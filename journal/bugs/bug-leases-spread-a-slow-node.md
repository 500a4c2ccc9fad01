# Leases spread one node's delay, and late evaluations slowed each other

Found by a review of the overload control (a model), and in runs on separate machines.

- **Symptom.** With one slow node, thousands of queries were refused or took 30 s while half of the cores idled. The newest merged windows were refused too.
- **Cause.** A backlog at any coordinator limited all evaluations to a few leases, which they held while they waited for that node. Attempts, batches and rounds overlapped until all were too old.
- **Fix.** Each node admits its own shards, newest merged windows first, and each live selector has one running evaluation per level ([shard-admission](../shard-admission.md)).
- **Test.** `OverloadedNodesAnswerTheNewestMergedWindowsAndRefuseOtherQueries`, `QueriesForLargeNewestCutsShareOneRunningAndOnePendingEvaluation`, `ShardQueueTest`.
- **Cost.** One more round trip for an uncached large `now` or `latest` cut. An answer by index beyond the open cut waits for up to 0.4 s while open windows are evaluated. Both need feature version 5.
