# The upgrade from 0.2.0 reopened a sealed time range

- **Found by** an independent tester (a model).
- **Symptom:** `state` changed from `sealed` to `open` for a range that ended less than 60 s before an idle feed was added.
- **Cause:** The migration estimated the time of an added feed's first frame, with a margin of 60 s.
- **Fix:** It reads that time, and uses the feed's addition if that is earlier or there is no frame. The estimate remains for a first frame that has expired, or is unreadable for 30 s.
- **Test:** `FrontierMigrationTest.AddedFeedBeginsAtItsAdditionOrItsEarlierFirstFrame`, and the script.
- **Cost:** Two reads per added feed at the first start, which waits up to 30 s for an unreachable one.
