# The gauges repeated old peaks after a clock correction

- **Found by** an independent tester (a model).
- **Symptom:** peaks that were recorded with a clock that was ahead appeared again when real time reached them.
- **Cause:** the gauges selected intervals by their times alone.
- **Fix:** the recorder stores an empty interval at the correction. A minute later, the gauges omit everything that was recorded before it.
- **Test:** `test_gauges_show_no_old_peak_after_a_clock_correction`.
- **Cost:** one publisher record per correction.
