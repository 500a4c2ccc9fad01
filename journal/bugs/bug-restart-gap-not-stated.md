# A restarted follower stated no gap if an older capture remained

- Found by: an independent tester (a model).
- Showed as: 7,365 of 15,000 packets and no stated loss.
- Cause: Only the oldest file of the directory was checked for a gap.
- Fix: The first new capture is checked if no earlier input of the run began at or after the last collected capture, which is then gone.
- Tests: tests/system/test_rotated_files.py: test_gap_is_a_loss_after_an_older_capture_or_in_a_new_directory.
- Cost: None. If the last collected capture still exists, or has a long pause, a gap cannot be told from an idle link.
