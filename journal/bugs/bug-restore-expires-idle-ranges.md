# A restore expired the earlier ranges of idle and retired feeds

- Found by: an independent tester (a model).
- Showed as: A sealed range from before the backup got 410, because a feed had been retired within the minute before that backup.
- Cause: Every feed's lost period began up to 60 s before the backup, for frames that might have been uncommitted.
- Fix: A closed log has none. Otherwise the tail states its oldest uncommitted frame, and the period begins there, or 1 s before the backup.
- Tests: test_restored_ranges.py.
- Cost: None. Below feature version 5, and while a feed's records have future times, the 60 s remain.
