# A rollback of a new feed hid all earlier peaks

- **Found by** an independent tester (a model), in the fixes of feed changes and response memory.
- **Symptom:** Null peaks for a range that ended before the feed was added.
- **Cause:** The rollback began at the last kept frame, which is time 0 for an emptied log.
- **Fix:** It begins no earlier than the feed. A feed that was idle before it lost a frame still hides the peaks of that idle time, which count as skipped.
- **Test:** `PublisherTakeoverTest.RollbackOfAnAddedFeedBeginsAtItsAddition`.
- **Cost:** None.
