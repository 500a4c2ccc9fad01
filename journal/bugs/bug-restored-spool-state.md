# A spool restored from a copy deleted new frames as committed

- **Found by** an independent tester (a model).
- **Symptom:** 2,000 packets were missing, and no loss was stated.
- **Cause:** runs were numbered by a local counter, and the log's cursor covered every lower number.
- **Fix:** a run's number is at least its Unix time in microseconds. The cursor lists the four most recent runs, and covers only those and the ones before all of them.
- **Test:** `SpoolTest.RestoredStateDoesNotMarkNewFramesAsCommitted`, `SpoolCursorTest`.
- **Cost:** up to 96 more bytes per checkpoint. A copy whose undelivered run predates four later runs of the original is still taken as committed.
