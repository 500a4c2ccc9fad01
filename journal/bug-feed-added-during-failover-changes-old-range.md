# A feed that was added during a publisher failover reopened sealed ranges

- **Found by** an independent tester (a model).
- **Symptom:** An older sealed range became `open`, and later got 410.
- **Cause:** Every new publisher assumed that a lost record might have listed an unlisted feed, at any time.
- **Fix:** A lost record is later than the last one that remains, so that one's time bounds the feed's frames. No range is sealed beyond it.
  `min_frame_time` holds the bound, and the unreleased field `may_have_earlier_frames` is gone.
- **Test:** `PublisherTakeoverTest.FeedAddedDuringAFailoverHasNoFrameInASealedRange`.
- **Cost:** The feed can still delay or expire a range that ends between that record and its addition. Such a range was never answered as sealed.
