# A stopped feed stayed `active` after a clock correction

- **Found by** an independent tester (a model).
- **Symptom:** After a leader's clock had been an hour ahead, `idle_seconds` stayed 0, and `TrafmatFeedSilent` did not fire.
- **Cause:** The status subtracted the last time stamp, which never decreases, from the answering node's wall clock.
- **Fix:** The leader measures the time since its last commit on its monotonic clock. Before its first commit, it reports the age of the time stamp, but at least that of its epoch.
- **Test:** `test_feed_becomes_silent_after_a_clock_correction`.
- **Cost:** One more field in the RPC message `LogStatus`.
