# An exited collector fences its successor after a clock correction

- **Found by** an independent tester (a model).
- **Symptom:** the only collector of a feed exits as fenced.
- **Cause:** a leader dates sessions by its wall time at the takeover plus monotonic time, so an offset outlives its correction.
- **Fix:** the leader [stores the session in etcd](bug-idle-session-forgotten.md) by its current wall clock, and again within 200 ms of each step of that clock. A stored start after the next takeover refuses no one.
- **Test:** `test_exited_collector_does_not_fence_after_a_clock_correction`.
- **Cost:** starts within the clock difference of two successive leaders can still be in either order.
