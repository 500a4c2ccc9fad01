# Skipped headers moved an open window's `time_end`

- **Found by** an independent tester (a model).
- **Symptom:** a batch without a valid packet advanced it.
- **Cause:** it was the time of the prefix's last frame.
- **Fix:** the lookup reads the frame of the last valid packet. A time range still states the times of its first and last frame.
- **Test:** `test_skipped_headers_do_not_move_time_end`.
- **Cost:** one record read per feed and open cut.
