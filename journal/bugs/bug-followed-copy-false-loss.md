# A followed copy of a crashed pipe leaves a false loss

- Found by: an independent tester (a model).
- Symptom: `--follow` read the whole copy as its last file and was stopped. After a new pipe, the feed had 800 of 800
  packets and one unknown loss.
- Cause: Since the fix of `bug-refused-copy-hides-crash-loss.md`, a stopped copy keeps the run marker.
- Fix: A stopped file is complete if all its bytes were read and it ends with a whole record.
- Test: `test_copy_that_is_the_last_followed_file_is_no_loss` failed before.
- Cost: A copy whose upload has paused at a record boundary counts as complete, as it does when collected by its name.
- A copy of samples without a new one was still comparing records at the stop, which failed it. A finished match now
  stands. `test_followed_copy_without_a_new_sample_is_no_loss` failed before.
