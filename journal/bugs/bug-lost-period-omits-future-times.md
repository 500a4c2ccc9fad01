# A lost period ended before the times of the discarded frames

- Found by: an independent tester (a model).
- Showed as: A sealed range of 1,000 packets was answered with none after a forced takeover.
- Cause: The period ended by the corrected clock.
- Fix: It also covers the time before the publisher's latest record, if that is in the future; see [frame times](../frame-times.md).
- Tests: test_clock_corrections.py: test_lost_period_covers_frames_with_future_times.
- Cost: Those future times get 410 for the feed when they come.
