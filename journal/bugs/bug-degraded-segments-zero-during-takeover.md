# `degraded_segments` was 0 while a takeover copied a segment

- **Found by** an independent tester (a model).
- **Symptom:** an operator who followed the runbook replaced the second disk too early, and lost acknowledged batches.
- **Cause:** a log whose leader did not report added 0.
- **Fix:** it adds 1, and the runbook waits for `healthy`.
- **Test:** `test_log_that_waits_for_its_takeover_counts_as_degraded` in `tests/system/recovery/test_recover.py`.
- **Cost:** none.
