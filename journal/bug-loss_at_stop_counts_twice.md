# A deleted file counts at a stop, and again as a gap (open)

**Found by** an independent tester (a model). A ring buffer deleted the collected files and an unread one. After SIGTERM and a restart, `unknown_losses` was 2 instead of 1.

**Cause.** Since c8eabc5, a stop states the loss, so this is a regression of that commit. The cursor of that loss has neither a directory nor a timestamp, and `InputResumer::follows_gap` cannot relate it to the gap.

**No fix was tried.** It needs both in the stored cursor. Ignoring a gap after any stated loss would hide files that are deleted while no collector runs.

**Test.** `test_loss_that_is_stated_at_a_stop_is_no_gap_at_the_restart`, an expected failure. It is not strict, because the signal races with the listing.
