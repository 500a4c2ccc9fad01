# A replacement that could not fit reread its segment at each retry

- **Found by** reading [an earlier fix](bug-replacement-file-keeps-disk-full.md).
- **Symptom:** each attempt read the whole segment, within `repair_rate`, before the full disk refused it.
- **Cause:** the leader did not remember the refusal.
- **Fix:** it records the disk's free space, and ends further attempts after the fence until the disk reports more.
- **Test:** `CorruptCopyTest.RefusedReplacementIsRepeatedOnlyWithMoreSpace`.
- **Cost:** none.
