# The backlog of an outage grows on a slow link

- **Found by** an independent tester (a model).
- **Symptom:** at 4 Mbit/s, a backlog of 60 s grew to 164 s or more, although the feed needed about 2 Mbit/s.
- **Cause:** by reading, frames expire in flight and are sent again behind their expired copies.
- **Second cause:** up to seven frames that overtook a large one were refused and sent again every 2 s.
- **Fix:** a collector's bulk call does not expire while its connection writes. After a failure the window restarts from one frame, and grows only with frames that are acknowledged within 2 s.
- **Test:** `test_backlog_of_an_outage_drains_on_a_slow_link`, which takes 3 minutes and needs `TRAFMAT_SLOW_TESTS=1`.
- **Cost:** a few more round trips to reach the full window after a failover (not measured).
