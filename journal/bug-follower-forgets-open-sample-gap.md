# A gap that was open when a follower stopped was never stated

- Found by: an independent tester (a model)
- Symptom: 990 missing samples and no loss, if the next command did not read the same file.
- Cause: The cursor had the open loss, but only a second read of its capture used it.
- Fix: The first later capture of a command that has not read that file states the loss, and its cursor names the cursor that it took it from. That one then has no backlog, so a second read states nothing.
- Test: `test_gap_that_a_follower_left_open_is_stated_once` failed before. The stream model now stops and kills followers.
- Cost: 8 bytes per cursor.
- Open: Only the feed's newest capture is examined: if an older or replayed capture is collected first, the loss waits for a second read of its file. An older capture of the same command states the loss without recording that, so a search of all cursors would state it twice. `test_gap_that_a_follower_left_open_is_a_loss_after_an_older_capture` is an expected failure.
