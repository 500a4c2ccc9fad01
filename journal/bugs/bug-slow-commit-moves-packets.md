# A slow commit moved packets to a later interval

- **Found by** an independent tester (a model): `answers/slow_commit_moves_packets`.
- **Symptom:** a peak's range had 0 of its 50,000 packets, and an exact report lacked them.
- **Cause:** an interval was cut from committed tails, 1 s after its end.
- **Fix:** a tail states its oldest uncommitted time. The cutter waits for it, and then keeps the feed pending; its frames get rollups with their own times. A peak's times contain all its frames. See [cluster-clock](../cluster-clock.md).
- **Test:** `test_frame_with_a_slow_commit_counts_at_its_time`, `IntervalCutterTest.FramesOfAPendingFeedKeepTheirTimes`.
- **Cost:** one more metadata read per feed and interval. An interval can be 2.5 s later. A leader of 0.4.0 states no uncommitted time.
