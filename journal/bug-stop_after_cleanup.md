# A stop states a false loss for the last collected file (open)

**Found by** an independent tester (a model). All 600 collected files were deleted while a restarted follower checked them, and SIGTERM followed. The feed had every packet, but `unknown_losses` was 1.

**Cause.** Since c8eabc5, a stop states the losses of deleted files, so this is a regression of that commit. `InputResumer::start_resuming` takes only the files before an earlier run's last one as sent. The last one can have been read in part, or have grown.

**No fix was tried.** Exempting the last file would hide real losses, as would reverting c8eabc5. A fix must compare the deleted content with the cursor, or store the file's size in it.

**Test.** `test_deleted_last_file_of_an_earlier_run_is_no_loss_at_a_stop`, an expected failure. It is not strict, because the follower waits only 20 s for the upload that delays it.
