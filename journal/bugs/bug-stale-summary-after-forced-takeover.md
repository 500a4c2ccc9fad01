# A window kept the summary of its lost packets

- **Found by** an independent tester (a model).
- **Symptom:** after a forced takeover, `index=0` stated the links of discarded packets, and `at=now` pointed beyond the log.
- **Cause:** nothing told the publisher that a log was cut back.
- **Fix:** the frontier has a watermark per feed. In each new epoch of a feed, the publisher compares the log with it by position and time, and records a rollback. That moves the frontier and the peak cursor back, and invalidates stored summaries, past cuts and intervals.
- **Test:** `tests/system/test_forced_takeover.py`.
- **Cost:** two record reads per feed and takeover. Summaries of the reused offsets are not served from storage. Nodes must still be restarted to drop their caches and layers.
