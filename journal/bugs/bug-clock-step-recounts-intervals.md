# A backward clock step past the retention floor counted packets twice in reports and peaks

- Found by: an independent tester (a model).
- Showed as: 574,619,648 `valid_packets` in a report of 461,373,440, intervals with two peak cuts, and 13 false `lost_periods`, after the leaders' clocks were 120 s behind for 7 s. Release 0.3.0 has the error in its peaks.
- Cause: `IntervalCutter` repeated the intervals from the earlier time. The search for their ends returned `kExpired`, which reset the feed's cursor although its packets were stored. The cursor was then derived from the earlier time.
- Fix: An interval that ends before every stored frame is empty unless the packet at the cursor has expired. Only a cursor below the retention floor is reset, and none is derived below the floor, so a reset never moves it back.
- Tests: tests/unit/query/interval_cutter_test.cc.
- Cost: Reports and peaks that were already stored are not corrected.
