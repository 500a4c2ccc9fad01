# A stop states a false loss for the last collected file

**Found by** an independent tester (a model). All 600 collected files were deleted while a restarted follower checked them, and SIGTERM followed. The feed had every packet, but `unknown_losses` was 1.

**Cause.** Since c8eabc5, a stop states the losses of deleted files, so this is a regression of that commit. `InputResumer::start_resuming` takes only the files before an earlier run's last one as sent. The last one can have been read in part, or have grown.

**Fix.** The follower keeps the descriptor of a deleted file of its first listing. At the file's turn or at a stop, its content is compared with the feed's cursors: the headers and the trailing loss, or the records of sFlow and IPFIX. Only a complete match is no loss.

**Cost.** Up to 32 MiB of such files are copied to memory, which frees their disk space and inodes. The others keep theirs until their turn, while all of them together are smaller than 16 MiB and the free space. A stop takes up to 1 s longer. No format changes.

**Test.** `test_deleted_last_file_of_an_earlier_run_is_a_loss_at_a_stop_only_if_it_has_grown` failed before for every format. It replaces the expected failure, whose upload did not delay the follower.

**Open.** Content that was truncated, or exceeds those limits, cannot be compared, and a cursor has no file size: `test_emptied_last_file_of_an_earlier_run_is_no_loss`.
