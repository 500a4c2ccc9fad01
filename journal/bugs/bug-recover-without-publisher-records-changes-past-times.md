# `recover` without the publisher's newest segments changed `at=TIME`

- **Found by** a review (a model) of the [fix for added feeds](bug-recover-without-publisher-records-changes-windows.md).
- **Symptom:** after the loss of etcd and of every copy of those segments, a time that had selected window 1 selected window 0, with 200.
- **Cause:** the recovery recorded no truncation, so the last remaining frontier applied until the publisher resumed.
- **Fix:** a leader closes a segment only after it has created the next one. If the publisher's newest segment is closed, `recover` therefore records a
  truncation, and the later times get 410.
- **Tests:** `test_recover_refuses_past_times_only_if_the_newest_segments_are_lost` fails without the fix. The log's simulation checks that no fault of
  the fault model leaves a closed newest segment.
- **Cost:** none.
- **Open:** if every copy is replaced by an older, open one, the disks equal those of a cluster whose publisher was down while the feeds continued, and there the
  earlier frontier is the right answer. Refusing both would expire times after faults within the fault model
  (`test_recover_from_an_old_copy_of_the_publisher_log_changes_no_past_time`).
