# Retention could end the first backup of many feeds

- **Found by** an independent tester (a model), by reading.
- **Symptom:** each attempt reached only the first few feeds before the other floors had moved, and the command gave up after 10.
- **Cause:** every attempt counted, and began with the logs that it already had.
- **Fix:** logs without files come first, and an attempt that reaches a further log does not count.
- **Test:** `test_first_backup_finishes_although_retention_overtakes_each_attempt` in `tests/system/recovery/test_backup_safety.py`, with a proxy that answers 410.
- **Cost:** none.
