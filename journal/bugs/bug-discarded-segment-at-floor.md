# A discarded segment at the retention floor hid committed records from `recover`

- **Found by** a model, with seed 1517 of the log simulation. It was reproduced only in virtual time.
- **Symptom:** the reconstruction omitted a committed segment that three disks had.
- **Cause:** an earlier epoch's uncommitted segment began exactly at the floor, so the chain started with it. The committed segment's epoch had
  begun below the floor, so it could not follow, and no copy of it was closed yet.
- **Fix:** an epoch that began below the floor supersedes all segments of earlier epochs.
- **Test:** `LogSimulationTest.DiscardedSegmentAtTheFloorDoesNotHideTheCommittedOne`.
- **Cost:** none.
