# `make_peak_frame` dropped `mixed_rates`

- **Found by** an independent tester (a model).
- **Symptom:** A lower bound of represented packets looked like an exact count (found by reading).
- **Cause:** The frame had fixed columns.
- **Fix:** It has a `mixed_rates` column if any peak has that mark.
- **Test:** `test_peak_frame_marks_counts_of_mixed_rates`.
- **Cost:** None.
