# After a backward step of all clocks, retention turned a sealed range into an empty one

- **Found by** an independent tester (a model), in unreleased code.
- **Symptom.** All clocks were 40 s ahead and were corrected. A sealed range had 1,000,000 packets. After retention had deleted them, it was sealed with 0, instead of 410.
- **Cause.** A range ignored the expired frames from before a step. Their times are gone with them, and by their bounds alone, a clock that was 8 days ahead for a minute would fail every range of the next 8 days.
- **Fix.** The expired frames are taken to cover the hour up to their last one, whose time the checkpoint keeps. That is safe for every step of up to an hour, and for every clock that was ahead for up to an hour.
- **Options.** Always 410 is never wrong, but one step to 2099 would end all ranges of the feed. The time since the cluster's creation bounds how long a clock was ahead, which is as bad on an old cluster.
  The exact answer needs the time of the forward step in each checkpoint, which a leader cannot tell from an idle period after a restart; I did not change that format just before a release.
- **Test.** `test_expired_range_of_a_clock_that_was_ahead_is_not_empty`.
- **Cost.** Ranges that overlap that hour get 410, although the feed may have been idle in it. No format changes.
- **What remains.** Clocks that were over an hour ahead for over an hour: `test_range_of_a_clock_that_was_ahead_for_hours_expires`.
