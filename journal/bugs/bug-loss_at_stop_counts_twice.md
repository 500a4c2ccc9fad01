# A deleted file counts at a stop, and again as a gap

**Found by** an independent tester (a model). A ring buffer deleted the collected files and an unread one. After SIGTERM and a restart, `unknown_losses` was 2 instead of 1.

**Cause.** Since c8eabc5, a stop states the loss, so this is a regression of that commit. The cursor of that loss has neither a directory nor a timestamp, and `InputResumer::follows_gap` cannot relate it to the gap.

**Fix.** The loss of a deleted file is recorded under an alias of its directory. Its cursor has the feed's valid offset and the first timestamp of the next unread file. A follower that finds a gap looks it up, and states nothing if the offset is unchanged and it continues with that file, or there was none. The window of the next packet has an unknown loss in either case.

**Cost.** One lookup per gap; without an answer in 3 s, the gap is stated. Nodes store the cursor as opaque bytes, and earlier collectors never request its alias. If no file remained at the stop, further files that are deleted before the restart belong to the same loss.

**Tests.** `test_loss_that_is_stated_at_a_stop_is_no_gap_at_the_restart` and `test_gap_after_a_stated_loss_counts_only_if_the_next_file_is_gone_too` failed before. `test_loss_that_is_stated_at_a_stop_hides_no_later_gap` guards against a silent loss.

**Open.** After further packets, the gap counts again, because the file before it can have been read only in part: `test_loss_that_is_stated_before_an_earlier_file_is_no_gap_after_it`.
