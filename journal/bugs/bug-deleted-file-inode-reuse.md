# A deleted file whose inode was reused was no loss

- Found by: an independent tester (a model).
- Showed as: 3,000 of 4,000 packets without a stated loss.
- Cause: The inode number alone identified a renamed file.
- Fix: The identity includes the birth time and the first bytes.
- Tests: tests/system/test_rotated_files.py: test_files_keep_their_order_and_identity_during_an_outage.
- Cost: See bug-reused-file-loses-packets.md for the follower and its cost.
