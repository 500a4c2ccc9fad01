# A file without packets preceded the backlog

- Found by: an independent tester (a model).
- Showed as: Window 0 had 5,000 packets of the newer file.
- Cause: It sorted first, and was not sorted again.
- Fix: It waits for its first packet. If it is idle, it is read without waiting for growth while another file waits.
- Tests: tests/system/test_rotated_files.py: test_file_without_packets_does_not_precede_the_backlog.
- Cost: See bug-reused-file-loses-packets.md for the follower and its cost.
