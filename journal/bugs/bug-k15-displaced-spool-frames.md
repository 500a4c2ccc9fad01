# Intact spooled frames were discarded if the feed ended elsewhere

- **Found by** an earlier run.
- **Symptom:** after another writer or one damaged file, all later frames counted as lost.
- **Cause:** a frame is encoded for one position.
- **Fix:** the collector expands it slice by slice and encodes it again. A frame has no order within a level-17 slice, so a slice that would cross a window boundary cannot be divided correctly. It only fills its window, and the rest is stated as lost. Each such loss reduces the displacement, so consecutive frames lose fewer than 131,072 packets in all. Delivering that rest would put packets into windows by a guessed order.
- **Test:** `FrameRelocationTest`, `SpoolTest.DamagedFrameIsNeverSentAndCountsAsLost`, `test_spooled_frames_that_another_writer_displaced_are_delivered`.
- **Cost:** the loss above, and CPU time for moved frames (not measured).
