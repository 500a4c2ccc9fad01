# A feed that was added during a publisher failover reopened sealed ranges

- **Found by** an independent tester (a model).
- **Symptom:** An older sealed range became `open`, and later got 410.
- **Cause:** Every new publisher assumed that a lost record might have listed an unlisted feed, at any time.
- **Fix:** A lost record is later than the last one that remains, so that one's time bounds the feed's frames. No range is sealed beyond it.
  `min_frame_time` holds the bound, and the unreleased field `may_have_earlier_frames` is gone. Adding a feed first waits for a
  record of the current time, so that no range from before the command ends after that bound.
- **Test:** `PublisherTakeoverTest.FeedAddedDuringAFailoverHasNoFrameInASealedRange`, `test_feed_added_during_a_failover_does_not_delay_an_earlier_range`.
- **Cost:** One more record per addition. Without a publisher, the addition gets 503 before it changes anything, not after.
