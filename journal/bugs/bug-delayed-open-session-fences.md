# A delayed request of a dead collector fenced the running one

- **Found by** an independent tester (a model).
- **Symptom:** after a partition, the only running collector exited as fenced.
- **Cause:** the kernel retransmitted `ingest.open_session` of the dead one, and arrival decided the order.
- **Fix:** the request states its collector's start and id, so a late or repeated one changes nothing. See [the mechanism](bug-older-collector-wins-after-outage.md).
- **Test:** `FeedStateTest.DelayedRequestsDoNotChangeTheOrderOfCollectors`.
- **Cost:** none beyond the mechanism.
