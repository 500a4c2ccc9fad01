# A history had two points with one time after a rebuild of etcd

- **Found by** an independent tester (a model), with the random fault check. It was never released.
- **Symptom.** Across a rebuild, and before the level's first window, a `not_sealed` point and an `expired` one had the same `time`. No count was wrong.
- **Cause.** The first has the end of its step, and the second the start of its own.
- **Fix.** The second is then 1 µs later.
- **Test.** `test_points_before_the_first_window_have_distinct_times`.
- **Cost.** None.
