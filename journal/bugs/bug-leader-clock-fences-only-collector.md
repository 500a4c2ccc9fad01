# A collector was fenced by one that had exited, if the next leader's clock was behind

- **Found by:** an independent tester (a model).
- **Symptom:** The feed's only collector exited with the fenced status.
- **Cause:** Start times from two leaders' clocks were compared.
- **Fix:** A collector is refused only if one clock shows that it started earlier: the current leader's, or the monotonic clock of the host of both. Between two hosts and across a failover, the leaders' clocks and the collectors' wall clocks must both show it. My first version admitted every such collector, which let an older one fence a newer one even with correct clocks.
- **Tests:** `SkewOfALeaderDoesNotReorderCollectorsAcrossAFailover`.
- **Cost:** Three fields in a session. The bug remains if the new collector is on another host whose clock is behind too, or if either collector is of 0.4.0. A leader of 0.4.0 keeps an earlier session's fields, whose time is earlier and so refuses nobody wrongly.
