# Changes that a follower had seen were false losses after its restart

- **Found by:** an independent tester (a model).
- **Symptom:** An expired capture that was renamed while `--follow` ran was refused by the next run. The listing's digest had since fixed that, unless another file was deleted or the capture was compressed.
- **Cause:** A cursor had the listing from when its file was opened.
- **Fix:** Each cursor has the newest complete listing, up to the first change of an unread file that sorts before it.
- **Tests:** `test_capture_that_changes_while_it_is_followed_is_no_loss_after_a_restart`.
- **Cost:** One digest of the directory per listing while packets arrive. A change after the last packet has no cursor to be recorded in, and stays a known issue.
