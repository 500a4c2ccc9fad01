# A disk that failed every read gave its node no problem

- **Found by** an independent tester (a model).
- **Symptom:** the node stored nothing, but had `problem=null` in a healthy cluster.
- **Cause:** the failed read-back of a new file was returned to its writer, and not recorded.
- **Fix:** the store records it, and the node reports it as its `problem`. Every 2 s it then writes and reads a temporary file, so the problem ends with the fault, also in an idle cluster.
- **Test:** `SegmentRecoveryTest.UnreadableDiskIsReportedUntilAProbeSucceeds`.
- **Cost:** none while the disk works.
