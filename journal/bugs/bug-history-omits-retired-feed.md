# A history omitted the windows of a retired feed

- **Found by** an independent tester (a model).
- **Symptom:** a scan was in no point, and `skipped_peak_cuts` was 0.
- **Cause:** a step with an equal or empty cut was merged or dropped without its windows, as was one whose frontier had expired.
- **Fix:** a point covers the windows between the frontiers at both ends of its merged step. Steps without a cut have `"error": "not_sealed"`, and those without frontiers `"expired"`. A history also has at most 500 steps now, not 502.
- **Test:** `HistoryHasTheWindowsOfAFeedThatWasRetiredWithinAStep` and `HistoryHasAtMost500Steps` in `tests/query/query_service_test.cc`.
- **Cost:** a new value of `error` in points.
