# After a restart, a corrupt part replaced its repaired copy

- **Found by** an independent tester (a model).
- **Symptom:** repaired parts were missing after a restart, and groups became unavailable.
- **Cause:** of two copies, the one in the file with the higher number won unread, and compaction deleted the other.
- **Fix:** the other copy is quarantined until one has been read intact. Loading also no longer gives a copy the `is_relocated` flag of
  another, which was lost when its file was unloaded.
- **Test:** `PartStoreTest.IntactCopyReplacesACorruptOneAfterARestart`.
- **Cost:** one read per duplicate after a start.
