# A history omitted peaks without stating it

- **Found by** an independent tester (a model): `answers/history_omits_first_interval, answers/history_level_omits_peaks`.
- **Symptom:** a scan 1 s after `from` was in no step. With a `level` that had no window, the history had no points.
- **Cause:** the interval that contains `from` went to an extra step that was discarded, and points before a level's first window were erased with their peaks.
- **Fix:** the first step has that interval, and a point with peaks stays.
- **Test:** `test_history_has_the_interval_that_contains_its_start`. `HistoryOmitsTheIntervalThatBeganBeforeIt` asserted the bug, and now asserts the opposite.
- **Cost:** two adjacent histories with an unaligned boundary share one interval.
