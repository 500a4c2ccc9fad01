# One wrong clock refused relative times, and changed a sealed range

- **Found by** an independent tester (a model): `history/relative_time_refused_under_skew, history/sealed_range_changes_after_skewed_takeover`.
- **Symptom:** `at=-5s` got 400. After a forced takeover, a sealed range of a leader that was 60 s ahead became empty.
- **Cause:** each node used its own wall clock.
- **Fix:** all use the [cluster's clock](../cluster-clock.md).
- **Test:** `test_one_wrong_clock_changes_no_time`.
- **Cost:** the second case remains if most clocks are ahead.
