# An interrupted copy of a pipe removed the loss of its collector's crash

- Found by: an independent tester (a model).
- Symptom: A pipe's collector was killed, the collection of its saved copy got SIGTERM, and a new pipe followed. No
  loss was stated. (a) The copy was piped: 2,100 of 10,100 packets. (b) Only the spool had the pipe's packets, and the
  copy was a file that was collected without the spool: 2,345,419 of 3,000,100.
- Causes: (a) A piped copy kept the run marker only after a read error, but a signal ends the read without one.
  (b) If the feed has no frame of the pipe, any file cursor that covers the spooled frames counts as a complete copy.
- Fix of (a): Every incomplete copy keeps the marker.
- Test: `test_crash_is_a_loss_until_an_interrupted_piped_copy_is_completed`
- Cost: A piped copy that is stopped before the end of its input states a loss, even if it had no further packets.
- Fix of (b): A file's last cursor has a flag if the file was read to its end, and only such a cursor removes the marker.
- Tests of (b): `test_incomplete_copy_of_a_pipe_that_is_only_spooled_is_a_loss`, and for the false loss that the flag
  also removes, `test_copy_of_a_pipe_without_a_spooled_frame_is_no_loss`. Both failed before.
- Cost of (b): One unused bit of cursor version 3, which no release has written. A second collection that adds no
  packet writes no cursor, so the loss stays unless it has the spool.
