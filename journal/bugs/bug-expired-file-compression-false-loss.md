# Compressing expired captures stated one loss per file

- Found by: an independent tester (a model).
- Showed as: 16 unknown losses for 20 collected files.
- Cause: The copy had a new change time and no cursor, so it was refused as too old to compare.
- Fix: The follower marks a compressed copy that has the name and first timestamp of a file that it has read. If no cursor can describe it, it is left out.
- Tests: tests/system/test_rotated_files.py: test_compressed_copy_of_a_capture_that_is_no_longer_compared_is_no_loss.
- Cost: None. An expired file that is compressed while no follower runs is still refused: nothing remains to identify it by.
