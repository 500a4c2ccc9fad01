# A rolling restart on full disks used up `disk_reserve`

- **Found by** an independent tester (a model).
- **Symptom:** with two of three disks full and 24 waiting collectors, three restarts used up a reserve of 64 MiB. `at=now` then got 503.
- **Cause:** the disk with space stored all pending records, and each takeover copied them to a full disk. With a group of two, it copied the whole segment.
- **Fix:** open segments stay small where a takeover would use the reserve.
  - A segment that full disks have stalled rolls, which closes it at the commit point. While a quorum needs a full disk, only that disk gets a new record, one at a time.
  - A segment with two members ends at 32 MiB while a third node is up.
  - A takeover prefers a running member to a new copy, and leaves a pair's segment to repair if etcd shows it as committed.

  The tester's three restarts now leave the free space unchanged.
- **Tests:** `FullDiskTest.Takeover*`, `SegmentWriterTest.SegmentOfTwoMembersEndsEarlyIfAThirdNodeRefusesCopies`.
- **Cost:** one roll per stall, one more round trip when space returns, and up to eight times as many segments while only two disks have space.
- **Limit:** if a leader fails during ingest while all disks but two are full, its takeovers still copy about 32 MiB per log at most. The default reserve covers 30 logs.
- **Independent check (a model):** `TakeoverCopiesNoPendingRecordToAFullDisk` fails without the roll or the send limit, and `TakeoverCopiesNoCommittedSegmentToAFullDisk`
  without the rule for pairs. `PendingRecordsCommitOnceASecondDiskHasSpace` passes without the fix: it guards the send limit, and fails if a full disk gets no record.
  The preference for a member had no test; `SegmentWriterTest.TakeoverPrefersASlowerMemberToANewCopy` fails without it.
