# The scrubber did not verify headers, and a restart then discarded the file

- **Found by** an independent tester (a model).
- **Symptom:** a flipped byte in a file's header stayed unreported. After a restart the file had no records.
- **Cause:** a running node reads records with the salt and the index that it has in memory.
- **Fix:** both scrubbers verify headers and footers, and the part scrubber also directories and floor files. Repair replaces a log's copy, and the node
  itself replaces a part file. A part file with an invalid header takes its salt from a record, whose checksum covers it.
- **Tests:** `PartStoreTest.ScrubReplacesAFileWithACorruptHeaderDirectoryOrFooter`, `ScrubReplacesACorruptFloorFile`,
  `RestartKeepsThePartsOfAFileWithACorruptHeader`, and `DiskDamageTest.ScrubberRepairsACorruptFileHeader`.
- **Cost:** a few small reads per file and pass.
