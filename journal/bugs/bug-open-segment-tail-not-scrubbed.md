# Scrubbing skipped the bytes after the records of an open segment

- **Found by** an independent tester (a model).
- **Symptom:** with such a sector unreadable on two of three nodes, the cluster was healthy, but could not determine the end of the segment after a restart.
- **Cause:** loading searches an open file to its end, and a read error there is damage. The scrubbers stopped at the last record.
- **Fix:** verifying an open segment or part file reads it to its end. A concurrent truncation is no error.
- **Test:** `SegmentRecoveryTest.VerificationReadsTheBytesAfterTheRecordsOfAnOpenSegment`.
- **Cost:** each scrub pass reads the unused space of each open file, which `scrub_rate` does not count.
