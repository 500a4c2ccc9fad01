# A time range lacked the packets that followed a clock correction

- Found by: an independent tester (a model).
- Showed as: After the clock had been an hour ahead, the range of 2,000 new packets had none, and the report had them.
- Cause: Ranges selected by the records' times, which never decrease.
- Fix: See [frame times](../frame-times.md).
- Tests: test_clock_corrections.py: test_range_has_the_packets_that_follow_a_clock_correction, test_ranges_and_reports_are_exact_or_state_the_step.
- Cost: About 40 bytes per step in every later checkpoint of the feed, for at most 8 steps. A range that ends in a time which the feed has twice gets 410.
