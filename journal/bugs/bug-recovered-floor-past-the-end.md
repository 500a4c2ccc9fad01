# After `recover --accept-data-loss`, new windows got 410

- **Found by** an independent tester (a model).
- **Symptom:** the cluster was healthy and acknowledged batches, but answered no window until the feed reached the next multiple of 2^27.
- **Cause:** the recovery rounded the first stored offset up to a multiple of 2^27, as retention would have. After a gap that is past the log's end.
- **Fix:** a floor marker states its valid floor, and the recovered floor is that or the first stored offset, never past the end.
  Window lists and the hint of an expired time range round up. A tile rebuild ends at an expired range instead of retrying forever.
- **The same mistake elsewhere:** if a log ended below a floor on the disks, those floors stayed. A second recovery then took new
  segments for expired ones, and part stores would have refused new parts. A node now deletes such floors at its first start after a recovery.
- **Tests:** `test_windows_after_an_accepted_gap_are_answered` in `tests/system/test_recover.py`,
  `ChainReconstructionTest.ValidFloorIsTheMarkedOneButNotPastTheEnd` and `RecoveredFloorTest.OnlyFloorsAboveThoseOfEtcdAreRemoved`.
  `FloorFollowsOldestContiguousSegment` expected the rounded floor, and now expects the exact one.
- **Cost:** an optional field of the segment header, which earlier releases ignore. A window that contains lost packets still gets 410, even once new packets seal it.
