# `backup` failed after two accepted losses in one range

- **Found by** an independent tester (a model).
- **Symptom:** a range lost its parts, and then a segment. Both losses were accepted, but each backup exited with 1, and `--prune` deleted nothing.
- **Cause:** the second loss divided the accepted range in two, and a file's incomplete range had to lie within one.
- **Fix:** it must lie within their union.
- **Test:** `BackupDirectoryTest.AdjacentAcceptedLossesCoverOneIncompleteRange`.
- **Cost:** none.
