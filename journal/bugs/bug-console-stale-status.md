# The console showed an old status as current

- **Found by** an independent tester (a model).
- **Symptom:** "No packets yet" and "healthy" for over 20 s; a live drill-down of a dead node; endless "Loading".
- **Cause:** the status refreshed every 30 s, and a late request was marked only if it had an earlier answer.
- **Fix:** the status refreshes every 2 s. A probe of /healthz dims every polled answer, and a late first answer gets a
  notice.
- **Test:** `test_status_and_outages_reach_pages_that_refresh_rarely` in tests/console/test_attribution.py.
- **Cost:** up to 10 node status calls per second and visible console. To bound that, the interval is 100 ms per node
  above 20 nodes.
