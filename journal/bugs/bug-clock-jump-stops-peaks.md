# Peaks stopped after a clock correction

- **Found by** an independent tester (a model).
- **Symptom:** the gauges missed a scanner for as long as the clocks had been ahead.
- **Cause:** the recorder waited for real time to reach its next interval, and the feeds' frames kept their later times.
- **Fix:** the recorder restarts at the corrected time, and a new index links to the old one. A feed whose tail is in the future is cut at its tail. The gauges count overdue intervals as skipped, and a follower without a cursor starts at the current frontier.
- **Test:** `PeaksHaveTheFramesOfAFeedWhoseClockWasAhead` and `GaugesCountTheIntervalsThatAreOverdue` in `tests/query/query_service_test.cc`; `IntervalsAfterAClockCorrectionAreFoundWithTheEarlierOnes` in `tests/query/peak_index_test.cc`.
- **Cost:** intervals from before the correction reach the gauges again at their recorded times. `at=TIME` and time ranges remain off by the skew.
