# A capture that was linked into a directory was left out

- Found by: an independent tester (a model).
- Showed as: `collect` exited with 0 and reported 100 packets as resumed that it had never sent.
- Cause: A change time before an earlier run's listing counted as proof that the file was sent, and `statx` gave that of the link's target.
- Fix: The link's own change time counts too. The listing decides only for a file that is old enough to lack a cursor.
- Tests: tests/system/test_rotated_files.py: test_clock_error_and_link_after_more_captures_than_are_compared.
- Cost: One more `statx` per file and listing.
