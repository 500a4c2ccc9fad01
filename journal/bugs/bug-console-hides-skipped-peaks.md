# The console omitted steps that had only skipped intervals

- **Found by** an independent tester (a model).
- **Symptom:** A scan in an interval with a change of sampling rate had no point.
- **Cause:** The chart kept only steps with `peak_cuts` above 0.
- **Fix:** It also keeps those with `skipped_peak_cuts`, as hollow points.
- **Test:** `test_step_with_only_skipped_intervals_has_a_point`.
- **Cost:** None.
