# An added feed with a slow clock changed a sealed range

- **Found by** an independent tester (a model).
- **Symptom:** the range gained 500 packets of a feed that was added afterward.
- **Cause:** a new feed's first frames had its leader's time, without a lower bound.
- **Fix:** they have at least the time of the frontier that added the feed. See [the mechanism](bug-sealed-range-changes-after-retirement.md).
- **Test:** the publisher simulation checks the bound. `RawBatchTest.FirstFrameOfAnAddedFeedIsNotEarlierThanItsStartTime` covers the ingest side.
- **Cost:** none beyond the mechanism.
