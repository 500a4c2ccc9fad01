# A replaced leader serves discarded records after a forced takeover

**Found by** an independent tester (a model), in the fix that introduced the [rollback count](../rollback-count.md).

**Symptom.** The members of an open segment were cut off, the takeover was forced, and they returned without a restart. Sealed windows then had the discarded packets, with 200, in 10 of 33 runs.

**Cause.** A forced takeover fences no member, so the replaced leader still had its quorum, and knew of nothing until its node's placement arrived. Any RPC raised the node's rollback count
earlier. The rebuild that followed read the discarded records from that leader, under a current `CacheStamp`. Delaying the members' return to etcd by 4 s made it fail in two of three runs.

**Fix.** After its node's count has risen, a leader reports no commit, confirms no leadership and answers no query until etcd has shown its epoch (`EpochWriter::verify_epoch`).
The same mistake was in the messages that were under way: a fragment now carries the count at which it was queued, and an outdated one is only an announcement. A part is marked as committed
only under a stamp from before its evidence, and repair marks none.

Rejected: restarting every leader at a rollback, which would interrupt the acceptance of a loss in the forced epoch; and a quorum probe, which the unfenced members pass.

**Tests.** `ReplacedLeaderTest`, `RollbackTest.FragmentThatWasQueuedBeforeARollbackIsNotStored` and `PartStoreTest.EvidenceFromBeforeARollbackMarksNoPartAsCommitted`.
The tester's script with the delay failed 2 of 3 runs before, and held 3 of 3 after. A system test with paused members passed without the fix (2 of 2), probably because the fence waits in their sockets, and was not kept.

**Cost.** One read from etcd per log and rise of the count. If etcd fails in that moment, the log waits for it. Two bytes per fragment. A repaired part needs one more read of its manifest.
