# After a rollback, `from` and `to` selected the wrong windows

- **Found by** an independent tester (a model).
- **Symptom:** `/v1/follow?from=T` and `/v1/windows?from=T` skipped a window that sealed after T in place of a discarded one, and `/v1/windows?to=T` listed it.
- **Cause:** They counted the windows of a past frontier, including discarded ones.
- **Fix:** `Frontier::count_intact_windows`, which histories use too. An explicit `cursor` has no version, so it still skips replaced windows once the feed has passed it.
- **Test:** `test_summaries_frontier_and_peaks_of_discarded_frames_are_not_served`.
- **Cost:** None.
