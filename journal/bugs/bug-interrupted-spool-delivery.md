# After a restore, each interruption of a spool's delivery discarded a frame

- **Found by:** an independent tester (a model). 0.4.0 has it too.
- **Symptom:** With 6 kills during the delivery, about 100,000 intact spooled packets became unknown losses.
- **Cause:** Frames after a gap get an entry without a chain, and only the process's memory related it to their stream. The next process took it for another input, which the next frame overlaps.
- **Fix:** That entry names the original one in `contained_entries`, with 0 records, and the next delivery continues it.
- **Test:** `InterruptedDeliveryAfterAGapLosesNoFurtherFrame`.
- **Cost:** None.
