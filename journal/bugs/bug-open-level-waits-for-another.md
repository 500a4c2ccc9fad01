# Open level 25 waited for a slow level 27

Found by an independent tester (a model).

- **Symptom.** While open level 27 took over 5 s, level 25 took 6 s instead of 2.6 s, or was refused.
- **Cause.** After one batch had expired, all open levels took turns.
- **Fix.** The turns are deleted. Each node admits its shards, and none waits for one of over twice its cost ([shard-admission](../shard-admission.md)).
- **Test.** `test_open_level_25_does_not_wait_for_a_slow_level_27`, `ShardQueueTest.SmallShardNeverWaitsForLargeOnes`.
- **Cost.** Level 27 shares the processors again.
