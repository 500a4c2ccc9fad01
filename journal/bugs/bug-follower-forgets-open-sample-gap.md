# A gap that was open when a follower stopped was never stated

- Found by: an independent tester (a model)
- Symptom: 990 missing samples and no loss, if the next command did not read the same file.
- Cause: The cursor had the open loss, but only a second read of its capture used it.
- Fix: The first later capture of a command that has not read that file states the loss, and its cursor names the cursor that it took it from. That one then has no backlog, so a second read states nothing.
- Test: `test_gap_that_a_follower_left_open_is_stated_once` failed before. The stream model now stops and kills followers.
- Cost: 8 bytes per cursor.
- An older or replayed capture that was collected next hid the gap, and an older capture of the same command stated it without recording that, so a second read stated it twice. Now the latest capture in time is examined too, also by a replay, and the older capture names the cursor whose loss it has stated. Five cases of `test_gap_that_a_follower_left_open_is_stated_once_after_other_captures` failed before.
- A cursor named only one other, so of two interrupted captures only one passed on its gaps. It now stores the sum of both digests, in the same field. `test_gaps_that_two_followers_left_open_are_both_losses` failed before. Once one of the two cursors has expired, a second read of the other states its gap again.
- Of three, the one that was neither the latest nor the last committed was missed. Now any capture takes over the gaps of the last committed one unless that is the latest. `test_gaps_that_three_followers_left_open_are_all_losses` failed before.
