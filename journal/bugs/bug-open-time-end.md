# Skipped headers moved an open window's `time_end`

- **Found by** an independent tester (a model).
- **Symptom:** a batch without a valid packet advanced it.
- **Cause:** it was the time of the prefix's last frame.
- **Fix:** the lookup reads the frame of the last valid packet. So does a time range, at both ends.
- **Test:** `test_skipped_headers_do_not_move_time_end`, `test_skipped_headers_do_not_move_the_times_of_a_time_range`.
- **Cost:** one record read per feed and open cut, and per end of a time range whose frame has no valid packet.
