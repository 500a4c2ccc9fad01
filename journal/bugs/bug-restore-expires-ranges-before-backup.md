# One idle feed made a restore expire the time ranges before the backup

- **Found by** an independent tester (a model).
- **Symptom:** every range of all feeds since 1970 got 410.
- **Cause:** `recover` estimated the backup's time from the newest record on the disks of each feed, as for a copy of disks.
- **Fix:** for disks that `restore` wrote, it extends the lost period that the manifest states.
- **Test:** `RestoreLosesOnlyTimesSinceItsBackupAndNeedsNoDiskOfADrainingNode` in `recovery_test.cc`.
- **Cost:** none.
