# An interrupted copy of a pipe removed the loss of its collector's crash (partly fixed)

- Found by: an independent tester (a model).
- Symptom: A pipe's collector was killed, the collection of its saved copy got SIGTERM, and a new pipe followed. No
  loss was stated. (a) The copy was piped: 2,100 of 10,100 packets. (b) Only the spool had the pipe's packets, and the
  copy was a file that was collected without the spool: 2,345,419 of 3,000,100.
- Causes: (a) A piped copy kept the run marker only after a read error, but a signal ends the read without one.
  (b) If the feed has no frame of the pipe, any file cursor that covers the spooled frames counts as a complete copy.
- Fix of (a): Every incomplete copy keeps the marker.
- Test: `test_crash_is_a_loss_until_an_interrupted_piped_copy_is_completed`
- Cost: A piped copy that is stopped before the end of its input states a loss, even if it had no further packets.
- Open: (b). Its collector cannot see the pipe, so it reports no end. Two fixes were considered, and neither was
  implemented. Requiring a reported end makes every such complete copy a false loss. Reporting the end of every file
  costs an etcd write each, and evicts the ends of pipes from the 1,024 stored ones.
  Expected failure: `test_incomplete_copy_of_a_pipe_that_is_only_spooled_is_a_loss`.
