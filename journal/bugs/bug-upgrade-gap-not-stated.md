# Files that a ring deleted during the upgrade were no stated loss

- Found by: an independent tester (a model).
- Showed as: 6,830 of 14,000 packets and no stated loss.
- Cause: The check needed the directory's inode and the longest pause, which a cursor of version 2 lacks. A directory that is created again has another inode.
- Fix: The feed's newest capture counts if its cursor has version 2, with a pause estimated from its mean interval. Version 3 also records a hash of the directory's path, in unused bits.
- Tests: tests/capture/input_resumer_test.cc: GapAfterVersion2CursorIsALoss; tests/system/test_rotated_files.py: test_gap_is_a_loss_after_an_older_capture_or_in_a_new_directory.
- Cost: Version 2 does not say where its capture was, so the first `--follow` after the upgrade also states a gap after a capture from elsewhere.
