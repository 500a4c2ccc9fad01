# Of two collectors started in an outage, the older often fenced the newer

- **Found by** an independent tester (a model).
- **Symptom:** the newer collector exited with the fenced status in 15 of 30 feeds.
- **Cause:** the leader ordered sessions by the arrival of their requests.
- **Fix:** a collector reads the leader's clock, and states an interval for its own start by that clock. The leader refuses it if the whole interval precedes the start of the newest session's collector. Clocks of capture hosts are not used. A new leader limits the stored start to its own takeover time, so a fast clock of its predecessor refuses no later collector.
- **Test:** `FeedWriterTest.WriterThatStartedEarlierDoesNotFenceByOpeningLater`, `FeedStateTest.FastClockOfAnEarlierLeaderRefusesNoNewCollector`.
- **Cost:** one to three more round trips per start, and 18 bytes per checkpoint. The protocol changed.
