# An exited collector fences its successor after a clock correction (open)

- **Found by** an independent tester (a model).
- **Symptom:** the only collector of a feed exits as fenced.
- **Cause:** a leader dates sessions by its wall time at the takeover plus monotonic time, so an offset outlives its correction.
- **Fix:** none was tried.
- **Test:** `test_exited_collector_does_not_fence_after_a_clock_correction`, expected to fail.
- **Cost:** none.
