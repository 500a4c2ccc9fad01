# A cloned spool was deleted undelivered after four runs of the original

- **Found by** an independent tester (a model).
- **Symptom:** 500 spooled packets were missing, and no loss was stated.
- **Cause:** the log had one cursor of four runs per spool, and took every earlier run as committed.
- **Fix:** each run is an input with its own cursor, and a file is deleted only if that cursor covers it. If retention may have deleted the cursor, the files stay, with a warning, until `--replay` sends them. That test compares the run's start with a leader's time, so a capture host's clock that is ahead by more than the retention period defeats it.
- **Test:** `test_cloned_spool_is_delivered_after_four_runs_of_the_original`, `test_frames_whose_cursor_may_have_expired_are_sent_only_with_replay`, `SpoolTest.FrameThatIsRestoredAfterManyRunsIsDeliveredOnce`.
- **Cost:** each run takes one of a checkpoint's 16 inputs, so the cursors of files expire sooner.
