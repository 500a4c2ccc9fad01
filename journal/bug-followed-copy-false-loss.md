# A followed copy of a crashed pipe leaves a false loss (open)

- Found by: an independent tester (a model).
- Symptom: `--follow` read the whole copy as its last file and was stopped. After a new pipe, the feed had 800 of 800
  packets and one unknown loss.
- Cause: Since the fix of `bug-refused-copy-hides-crash-loss.md`, a stopped copy keeps the run marker.
- Not fixed: The last file may still be written, so taking its current end for the copy's end could hide a loss.
- Expected failure: `test_copy_that_is_the_last_followed_file_is_no_loss`
