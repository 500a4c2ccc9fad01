# An unreadable sector was never reported or repaired

- **Found by** an independent tester (a model).
- **Symptom:** `healthy` stayed true with EIO on two disks, and a third fault lost windows. An unreadable directory made the node exit at every start.
- **Cause:** only a wrong checksum or a missing file counted as damage.
- **Fix:** every failure to open or read a stored file is damage, except a lack of descriptors or memory. A failed read-ahead is repeated without it.
  A read error can pass, and can strike many nodes at once, so it deletes nothing: damaged parts are
  [quarantined](bug-open-part-file-truncated-at-repaired-record.md), and they and corrupt log copies are read again and count once they are intact.
  New files and repaired parts are read back, so a disk that fails every read cannot complete a repair. Compaction skips quarantined files, which blocked it.
- **Tests:** `SegmentRecoveryTest.ReadErrorIsCorruptionOfOnlyItsRecord`, `PartStoreTest.UnreadableSectorIsDamageAndItsFileStaysUntilThePartIsRepaired`,
  `PartsReturnOnceAReadErrorHasPassed`, `RestartKeepsThePartsOfAFileWithUnreadableMetadata`, and `DiskDamageTest.OnlyCopyCountsAgainOnceItIsReadable`.
- **Cost:** one 4 KiB read per new file, and one read per repaired part.
