# The baseline of a time range had other feeds than the shown cut

- **Found by** an independent tester (a model).
- **Symptom:** After a retirement, an unchanged feed showed -75%.
- **Cause:** `shiftCut` dropped the cut's feeds for a time range.
- **Fix:** It keeps them, as it does for windows.
- **Test:** `test_baseline_of_a_time_range_has_the_same_feeds`.
- **Cost:** None.
