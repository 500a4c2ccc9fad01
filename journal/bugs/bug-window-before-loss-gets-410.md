# The intact window and time range before an accepted loss failed

- **Found by** an independent tester (a model).
- **Symptom:** the window that ends where a loss begins got 410, and a time range that begins or ends there got 500.
- **Cause:** a boundary always included the time of the next packet, although only the following window or range needs it.
- **Fix:** that time is absent at a loss, and the following window reads it itself.
- **Tests:** `test_window_before_a_lost_segment_is_answered`, `test_time_ranges_at_the_start_of_an_accepted_loss`.
- **Not fixed:** if a loss ends exactly at a window's start, and its last record's header is lost too, that window gets 410. Its `sequence_begin` and its counts of skipped and lost packets are differences from values that only that header had.
- **Cost:** none.
