# Repair deleted a corrupt copy before its replacement existed

- **Found by** sweeps of 100,000 seeds of the log's incident simulations: 33 seeds with disjoint corruption, and 2 with read errors.
- **Symptoms:** an acknowledged record was intact on no copy that the chain lists (disjoint corruption 1932, read errors 58453). After passing read errors and
  interrupted takeovers, a log refused to serve until a forced takeover, although no disk had lost data (read errors 60591).
- **Cause:** a transfer verified that other nodes had every record, deleted the corrupt copy, and then restored it. The verified source could be an unlisted
  remainder of a failed transfer. Each interrupted transfer also left one copy fewer, even if the deleted copy only had a passing read error.
- **Fix:** a transfer never deletes a copy. It writes a second file and renames it over the copy, also in a takeover, where the file stays open and may use
  the disk reserve. A replica refuses an outdated replacement as it does an outdated removal, and never replaces an intact copy by a shorter one.
- **Tests:** `SegmentWriterTest.CorruptCopyIsReplacedWithoutARemoval`, `LogSimulationTest.RepairFromAnUnlistedCopyKeepsEveryRecordOnTheListedOnes`,
  `LogSimulationTest.InterruptedTakeoversKeepTheCopiesWithReadErrors`, `ReplicaTest.ReplacementCannotShortenCopyThatLaterRequestMayCount`.
- **Cost:** space for a second file of the segment during its repair. After an interrupted repair, that file stays until the next attempt, the segment's
  deletion or a restart.
- **Independent check (a model):** the two unit tests and `SegmentStoreTest.OpenReplacementUsesTheReserveAndAcceptsAppends` fail with their parts of the fix undone.
  The original seeds fail only if the later [fix for full disks](bug-restart-exhausts-disk-reserve.md), which changed their schedules, is undone too. The first simulation test
  got four more seeds that fail without this fix alone. Half an hour of sweeps found none for the second, so only `CorruptCopyIsReplacedWithoutARemoval` guards takeovers.
