# A replaced collector waits 20 s for its spool

- **Found by** an independent tester (a model).
- **Symptom:** a command with two pipes released its spool during the first, and a newer collector locked it. The refusal took 20 s, or 5 s after SIGTERM; in 0.2.0 it is immediate. No count was wrong.
- **Cause, from reading the code:** the [wait for the spool's lock](bug-consecutive-pipes-spool-refused.md) does not distinguish the command's previous writer from another process, and ignores the stop flag.
- **Open.** No fix was tried: the source of 0.3.0 was frozen first.
- **Expected to fail** with `TRAFMAT_SLOW_TESTS=1`: `test_replaced_collector_of_two_pipes_exits_within_10_seconds`.
