# A complete copy did not replace a partly committed frame

- **Found by:** an independent tester (a model).
- **Symptom:** After a refused pipe, the advised rerun missed 1,000 packets, or stated a false loss.
- **Cause:** The spooled frame in which the feed's copy ended was discarded before the input was read. The cursors of the later frames then covered its packets.
- **Fix:** If the first input is that capture, this frame and its successors stay in the spool until the input is complete, and are then compared again. A stream's position beyond a run's committed frames now counts as a copy. The warning for a discarded frame names its cause, and its packets are no longer reported as `lost_packets`.
- **Tests:** `test_complete_copy_replaces_a_partly_committed_frame`.
- **Cost:** With such a frame, the session waits for a pipe's first packet. `--follow` still delivers the spool first, and states the frame as a loss.
