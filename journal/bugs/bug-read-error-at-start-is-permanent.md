# A file that was unreadable at the start was never read again

- **Found by** an independent tester (a model), in the fix of [read errors](bug-read-error-not-repaired.md).
- **Symptom:** after a restart during 3 s of EIO, a one-node cluster answered 503 until the next restart, and its status recommended a forced takeover.
- **Cause:** loading marked the file as damaged, with an empty or short index, and nothing loaded it again. The same held for part files and floor files.
- **Fix:** `SegmentStore::reload_segment` loads a damaged file again, and keeps the result if it lacks no earlier record. The scrubber then verifies a log's copy,
  and the replica adopts its state as after a restart. New records of a part file enter the quarantine, which lists them once they are read intact.
  Floor files are reloaded after their replacement has been read back, and before they are deleted. Reloading them first failed its test: the fault ended between the two steps.
- **Limit:** a file that yielded some records, and has permanent damage too, gains further records only at the next start. A floor file that alone stays unreadable is replaced with the floors that the node knows.
- **Tests:** `SegmentRecoveryTest.ReloadFindsTheRecordsOnceAReadErrorHasPassed`, `DiskDamageTest.OnlyCopiesThatWereUnreadableAtTheStartCountAgain`,
  `PartStoreTest.PartsReturnOnceAReadErrorAtTheStartHasPassed` and `FloorReturnsOnceAReadErrorAtTheStartHasPassed`.
- **Cost:** a damaged file is scanned again until it is replaced, at intervals that grow to 80 s for a log's copy and 32 s for a part file.
