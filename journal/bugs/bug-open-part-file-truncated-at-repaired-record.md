# A restart discarded the parts behind a corrupt record of an open part file

- **Found by** an independent tester (a model).
- **Symptom:** one flipped byte was repaired and the cluster was healthy, but after a restart the node lacked all later parts of that file and deleted it.
- **Cause:** the node kept appending to the damaged file, the scan at the start stopped at the first invalid record, and the rest counted as dead bytes.
- **Fix:** a part file's scan continues at the next valid record. A file with any damage gets no further part, and is replaced. `PartQuarantine`
  keeps a file with unreadable bytes until its parts are restored on the node, or until the leaders report no degraded group. That report must be two poll
  intervals and an audit timeout later than the damage. It is the one step that depends on time, and it releases only bytes that are still unreadable.
- **Tests:** `PartStoreTest.RestartKeepsThePartsBehindACorruptRecordOfAnOpenFile`, `UnreadableFileIsDeletedOnlyOnceNoFeedIsDegraded`, and
  `PartServiceTest.UnreadableFileIsDeletedOnceItsPartsAreRestored`.
  `RestartKnowsEveryPartAfterRandomDamageAndItsRepair` repeats damage, repair and a restart on real files.
- **Cost:** one damaged byte copies up to 256 MiB on the local disk. No format changed.
- **Not changed:** a log's copy still ends at its first invalid record, because a takeover relies on copies without gaps. Repair replaces it whole.
