# Shifted names changed the order of a backlog

- Found by: an independent tester (a model).
- Showed as: The order 0, 2, 3, 1.
- Cause: A queued path was opened without a check.
- Fix: The follower queues files, not paths, and verifies each when it opens it.
- Tests: tests/system/test_rotated_files.py: test_files_keep_their_order_and_identity_during_an_outage.
- Cost: See bug-reused-file-loses-packets.md for the follower and its cost.
