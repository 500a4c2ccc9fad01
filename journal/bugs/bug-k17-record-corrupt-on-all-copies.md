# A record that is corrupt on all copies

- **Found by** an earlier run.
- **Symptom:** its windows got 503 forever, as did the times and peaks of lost publisher records. Repair read the segment up to that record every second.
  A publisher whose last record of 0.2.0 was lost never started.
- **Cause:** a reader did not tell a damaged copy from an unreachable one.
- **Fix:** the response is 500 `data_loss`, with each file and offset, if every holder answers twice that its copy is corrupt or missing, and a confirmed
  leader then still lists those holders. For parts, every node must have answered. Nothing is remembered, so a restored file or a
  [read error that passes](bug-read-error-not-repaired.md) ends it. Repair backs off to 16 s, and the archiver skips the window.
  After 10 s of `data_loss`, the publisher continues from an earlier record and the feeds' present tails.
- **Tests:** `tests/system/test_data_loss.py`, `PartServiceTest.GroupIsLostOnceEveryNodeHasAnsweredWithoutEnoughParts` and
  `FrontierMigrationTest.RebuiltFrontierKeepsTheFeedsOfItsPredecessorAndHasTheirTails`.
- **Cost:** a new error code. After an upgrade, the publisher commits one record before it answers. Only the lost records knew where a feed that they
  added joined `feeds=all`, so those windows [are refused](bug-lost-publisher-records-change-merged-windows.md), as after a forced takeover.
