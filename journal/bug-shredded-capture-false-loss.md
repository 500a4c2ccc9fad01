# A collected capture that is overwritten and deleted is a false loss (open)

- **Found by** an independent tester (a model). It is a regression of [the fix of silent losses](bug-followed-silent-losses.md), which stays because a silent loss is worse.
- **Symptom:** `shred -u`, or a truncation and a deletion, removed captures that `--follow` had read. The feed had every packet, and one unknown loss per file.
- **Cause:** a write between a file's last listing and its removal counts as appended packets. inotify reports an append, an overwrite and a truncation as `IN_MODIFY`.
- **Rejected by reading, not tried:** ignoring writes once a later file was read would hide a late append, as by a mirror. A descriptor for each collected file
  would show the final size, but `shred -u` sets that to 0 with or without an earlier append.
- **Test:** `test_collected_capture_that_is_truncated_and_deleted_is_no_loss` is expected to fail.
