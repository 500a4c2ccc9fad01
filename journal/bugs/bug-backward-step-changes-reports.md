# A backward step of over 10 minutes changed the reports of recorded times

- Found by: an independent tester (a model).
- Showed as: A report of 1,000 packets had 2,000, without a mark.
- Cause: The cutter restarted at the new time without looking at the stored intervals.
- Fix: It skips stored intervals, up to 10 minutes of them. A repeated interval is a lost period, and so is one whose frames have other times.
- Tests: test_clock_corrections.py: test_large_backward_step_changes_no_reported_period, test_report_states_intervals_that_a_large_step_repeats.
- Cost: A few reads of rollups per interval, only while a stored one has a later time.
