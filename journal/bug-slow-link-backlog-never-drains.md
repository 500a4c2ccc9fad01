# The backlog of an outage grows on a slow link (open)

- **Found by** an independent tester (a model).
- **Symptom:** at 4 Mbit/s, a backlog of 60 s grew to 164 s or more, although the feed needed about 2 Mbit/s.
- **Cause:** by reading, frames expire in flight and are sent again behind their expired copies.
- **Fix:** none was tried.
- **Test:** `test_backlog_of_an_outage_drains_on_a_slow_link`, slow and expected to fail.
- **Cost:** none.
