# `--follow` exited on the private output of gzip

- Found by: an independent tester (a model).
- Showed as: Exit code 1 at the first rotation of `tcpdump -z gzip` under another user.
- Cause: gzip's output has mode 0600 until it is complete, and any failure to open a listed file was permanent.
- Fix: An unreadable compressed copy is ignored while its original exists. Any other failure to open a file in a listing is retried for 5 s.
- Tests: tests/system/test_rotated_files.py: test_unreadable_copy_beside_its_original_does_not_stop_the_follower.
- Cost: A permanently unreadable file is reported 5 s later.
