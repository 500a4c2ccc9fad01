# A collected capture that is overwritten and deleted was a false loss

- **Found by** an independent tester (a model). It is a regression of [the fix of silent losses](bug-followed-silent-losses.md).
- **Symptom:** `shred -u`, or a truncation and a deletion, removed captures that `--follow` had read. The feed had every packet, and one unknown loss per file.
- **Cause:** a write between a file's last listing and its removal counts as appended packets. inotify reports an append, an overwrite and a truncation as `IN_MODIFY`.
- **Fix:** the follower keeps a descriptor of each file, which shows its last content. The write is no loss if the file was collected, had one writer since
  the listing, and is empty or in no input format. Such content that a listing finds in a collected file is not read while its writer has it open.
- **Tests:** `test_collected_capture_that_is_truncated_and_deleted_is_no_loss`, `test_collected_capture_that_is_shredded_during_several_listings_is_no_loss`.
- **Cost:** see [the descriptors](bug-deleted-upload-hides-loss.md). A writer that appends packets and truncates them away without a close, between two listings,
  leaves the same events and content as `shred`, and is no loss.
