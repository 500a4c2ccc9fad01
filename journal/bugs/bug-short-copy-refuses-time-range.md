# A short copy answered a search by time

- **Found by** an independent tester (a model).
- **Symptom:** on a node with a full disk, every time range with a boundary in the span that its copy lacked got 503 `a replaced leader ... answered the search`.
- **Cause:** a copy that ended before the segment's committed end returned its last record as the last one at or before the time. The searches for
  frontiers and peaks use the same read.
- **Fix:** such a copy answers only if it has a record after the time. Otherwise it counts as incomplete, and the next copy is asked.
- **Test:** `SegmentStoreTest.ShortCopyAnswersASearchByTimeOnlyIfItHasALaterRecord`.
- **Cost:** one more request if the first copy lags.
