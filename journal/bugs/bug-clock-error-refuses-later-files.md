# One future timestamp refused every capture from 1,024 captures later on

- Found by: an independent tester (a model).
- Showed as: 102,600 of 110,000 packets, and 74 unknown losses.
- Cause: Cursors carried the greatest of all timestamps forward as the bound below which an unrecognized capture is refused.
- Fix: A capture contributes no range that its clock returned from, and no last range of one timestamp. A bound that is later than both its commit and the newest capture is a corrected clock; the oldest compared capture replaces it for captures that follow the newest one.
- Tests: tests/capture/input_resumer_test.cc: CorrectedClockDoesNotRefuseLaterCaptures; tests/system/test_rotated_files.py: test_clock_error_and_link_after_more_captures_than_are_compared.
- Cost: Once its cursor is gone, an excerpt of only such an ignored range is appended instead of refused.
