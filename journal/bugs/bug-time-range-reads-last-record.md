# A time range that ended at the tail needed the last record

- **Found by** a review (a model) of the fix in bug-open-time-end.md.
- **Symptom:** with no readable copy of that record, the range got `data_loss` before its summary was looked up in the cache or the tiles.
- **Cause:** the tail did not state whether its last record has a valid packet, so `time_end` was always read from the log.
- **Fix:** the tail states it. An open window still reads that record, as its evaluation does.
- **Test:** `TimeRangeThatEndsAtTheTailDoesNotReadTheLastRecord`.
- **Cost:** one field in the tail.
