# A slow compressor caused a false loss

- Found by: an independent tester (a model).
- Showed as: An unknown loss with all packets counted.
- Cause: A compressed file counted as complete after 1 s.
- Fix: Its failure is no loss while its original exists or if it has changed. It is read again when the original is gone.
- Tests: tests/system/test_rotated_files.py: test_incomplete_copy_beside_its_original_is_no_loss.
- Cost: See bug-reused-file-loses-packets.md for the follower and its cost.
