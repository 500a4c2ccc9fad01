# A rollback of a new feed hid all earlier peaks

- **Found by** an independent tester (a model), in the fixes of feed changes and response memory.
- **Symptom:** Null peaks for a range that ended before the feed was added.
- **Cause:** The rollback began at the last kept frame, which is time 0 for an emptied log.
- **Fix:** It begins no earlier than the feed. A feed that was idle before it lost a frame still hides the peaks of that idle time, which count as skipped.
- **Test:** `PublisherTakeoverTest.RollbackOfAnAddedFeedBeginsAtItsAddition`, and `test_peaks_from_before_the_addition_of_a_discarded_feed_are_kept`,
  which fails at 8581b16^ and takes about 20 s.
- **Script:** It ended twice in its setup while it killed three nodes in sequence. With all three stopped first, one run showed the bug at 8581b16^,
  and one held after the fix (106 s). It depends on the placement and is slow, so the system test deletes the feed's segments on three nodes instead.
- **Cost:** None.
