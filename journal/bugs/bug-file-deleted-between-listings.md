# A file that existed only between two listings was no loss

- Found by: an earlier run (K23).
- Showed as: A file that was written and deleted while the follower was paused was missing without a stated loss.
- Cause: Only listings observed the directory.
- Fix: `DirectoryWatcher` follows names with inotify. A written, visible file that is removed before a listing had it, or its compressed copy, is one unknown loss.
- Tests: tests/system/test_rotated_files.py: test_file_deleted_between_two_listings_is_a_loss, test_renaming_and_compression_between_two_listings_are_no_loss.
- Cost: [One inotify instance](bug-followers-exhaust-inotify.md) per follower. The content of such a file is unknown, so it is a loss even if it had only a file header, or was copied to an unrelated name.
