# A killed collector can fence its successor

- **Found by** the promise check, once.
- **Symptom:** on saturated cores, one of four file collectors that were each killed within 0.3 s of their start exited with "a newer collector has fenced this one", which violates `collector_retries`. Nothing was lost.
- **Cause:** by reading, not confirmed on the real system: a collector knows its start by the leader's clock only to one round trip, and the leader accepts any collector that may be the newer one. So a delayed request of the killed predecessor wins.
- **Fix:** none was tried. Refusing the uncertain request would refuse a real successor instead; ordering by the hosts' own clocks needs a new field in the session.
- **Test:** `FeedStateTest.DelayedRequestOfAShortLivedCollectorFencesNoSuccessor`, an expected failure.
- **Cost:** none.
