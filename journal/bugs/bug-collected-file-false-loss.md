# Deleted files without new packets were stated as losses

- Found by: an independent tester (a model).
- Showed as: Unknown losses although the feed had every packet.
- Cause: Every unread file with a nonzero size counted, even one without packets, a compressed copy of a file that was read, or one that an earlier run had sent.
- Fix: The follower excludes the first two. For the third, it passes the file's last status and first timestamp on, which are compared with the directory's newest cursor.
- Tests: tests/system/test_rotated_files.py: test_deleted_files_without_new_packets_are_no_loss, test_deleted_file_without_packets_is_no_loss.
- Cost: One session per deleted file. The last file of an earlier run still counts if it is deleted unread, because it can have grown.
