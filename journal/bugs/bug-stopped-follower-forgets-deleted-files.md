# A stopped follower forgot the files that were deleted before their turn

- **Found by** an independent tester (a model).
- **Symptom:** 200 of 300 packets, and no loss.
- **Cause:** `lost_files_` is only in memory, and a loss was stated only at its file's turn.
- **Fix:** after a stop request, the follower lists the directory again and states these losses, including that of a deleted file which it has read only partly.
- **Tests:** `test_deleted_file_is_a_loss_if_the_follower_stops_before_its_turn`, `test_deleted_file_of_an_earlier_run_is_no_loss_when_the_follower_stops`.
- **Cost:** such a loss precedes the remaining earlier files. It caused two regressions: a [false loss](bug-stop_after_cleanup.md) and a [repeated one](bug-loss_at_stop_counts_twice.md).
- **Open:** a follower that is killed, fenced or cut off cannot write to the feed, and has no storage of its own. The next run sees the same directory and feed as after
  [a deletion while no collector ran](bug-undecidable-inputs.md) (`test_deleted_file_is_a_loss_if_the_follower_is_killed_before_its_turn`, `test_deleted_file_is_a_loss_if_the_follower_exits_during_an_outage`).
