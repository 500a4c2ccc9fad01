# A .hdr file counted twice after retention

- Found by: an earlier run.
- Showed as: A file that was collected again after its packets had expired was appended whole.
- Cause: Without a cursor or timestamps, the file counted as new.
- Fix: Checkpoints carry the greatest modification time of the files that they no longer list. An unrecognized file that is no newer than the expired ones is refused, unless its directory's cursor shows that it is unsent.
- Tests: tests/system/test_repeated_inputs.py: test_hdr_file_counts_once_after_retention.
- Cost: An old file that the feed never had needs `--replay`. Checkpoints have two more optional fields.
- Open: a file that has grown since. Without the digest it equals a ring's file that was rewritten in place: same path, inode and birth time, and a new modification time. That one must be accepted. Earlier releases recorded no modification times.
