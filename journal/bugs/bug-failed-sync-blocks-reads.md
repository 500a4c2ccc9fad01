# One failed `fdatasync` made every query fail on one or two nodes

- **Found by** an independent tester (a model).
- **Symptom:** 503 `no quorum confirms the leader` until the node restarted.
- **Cause:** a leadership probe failed on a failed disk, although a fence is kept in memory.
- **Fix:** the replica confirms that it is not fenced, and states the failure separately, so that the leader still replaces it.
- **Tests:** `DiskDamageTest.TailIsConfirmedAlthoughAFailedSyncLeavesNoWriteQuorum`. `ReplicaTest.FullDiskIsTemporaryAndFailedSyncIsPermanent` expected the
  failure, and now expects the stated disk failure and `kFenced` after a fence.
- **Cost:** none. A takeover still needs a write quorum, so reads stop if the leader also restarts.
