# `retire-feed` failed while the disks were full

- **Found by** an independent tester (a model).
- **Symptom:** the command, and queries of merged windows beyond the feed's end, got 503 until there was space.
- **Cause:** a log closes only without pending records, and those waited for disk space.
- **Fix:** the leader of such a log ends its epoch, once a takeover has [little to copy](bug-restart-exhausts-disk-reserve.md). The takeover decides
  the log's end. Committing the records from the reserve was rejected: a few retirements could use it up.
- **Test:** `FullDiskTest.RetirementClosesALogWhoseRecordsWaitForDiskSpace`.
- **Cost:** the feed has no leader for about 0.2 s. Its unacknowledged batches are usually discarded, and then get 404.
- **Independent check (a model):** the test fails without the fix.
