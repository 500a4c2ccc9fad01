# A collector was fenced by one that had exited, if the next leader's clock was behind

- **Found by:** an independent tester (a model).
- **Symptom:** The feed's only collector exited with the fenced status.
- **Cause:** Start times from two leaders' clocks were compared.
- **Fix:** A collector is refused only if one clock shows that it started earlier: the current leader's, or the monotonic clock of the host of both. Otherwise the order of the sessions decides.
- **Tests:** `OnlyTheirCommonClockOrdersCollectorsAcrossAFailover`.
- **Cost:** Two fields in a session. A collector that has waited through a whole epoch without a session can fence a newer one of another host. A leader of 0.4.0 keeps an earlier session's fields, whose time is earlier and so refuses nobody wrongly.
