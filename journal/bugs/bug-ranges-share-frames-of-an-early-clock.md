# Adjacent ranges share the frames of a clock that was behind, and one wrong clock counts as a step

**Found by** an independent tester (a model), in the [frame times](../frame-times.md). Neither was released.

**Symptoms.** After a clock was behind and had returned, two adjacent sealed ranges had 1,000 and 2,999 packets, and their union 2,999. And a restart of two nodes, one with an early clock, gave 410 to sealed ranges for ever.

**Causes.** Those frames were in the range of their own times, and also in any range that surrounded them. Without a majority, the cluster's clock is the earlier one, and the leader recorded that as a step.

**Fix.** The frames count at one time, that of the clock's return, and a range of only their own times gets 410. A step needs the agreement of a majority.
Rejected: deleting the notion of a return, which is simpler, but refuses every range across a boot with a wrong clock.

**Tests.** `test_range_contains_a_period_in_which_the_clock_was_behind`, `test_early_clock_of_one_of_two_nodes_changes_no_range`, and the random test, which now requires exactly the modelled frames.

**Cost.** A clock that is ahead, corrected and ahead again looks the same, so its correct period gets 410. A return that coincides with a change of the leader is not recognized (`test_range_spans_an_early_clock_that_a_restart_corrects`).
