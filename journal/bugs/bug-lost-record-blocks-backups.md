# One lost record blocked every backup, and a restore reused low epochs

An independent tester (a model) found both.

## Lost records

- **Symptom.** After a forced takeover that had lost a closed segment, or with a record that is corrupt in all copies, `backup` ended without a manifest, for good.
- **Fix.** The copier searches for the next readable record and keeps the log from there, or ends the log before a lost suffix. The manifest states the omitted sequences, and the command
  exits with 1 and prunes nothing. A directory that already has the lost records keeps them, and stays complete.
- **Rejected.** Keeping both sides of a gap needs a placeholder record that every reader, and the search for window boundaries, understands. `recover` does not keep both sides either.
  Such a record would also let the cluster become `healthy` again, which remains a known issue.
- **Tests:** `test_backup_continues_without_the_records_that_the_cluster_has_lost`, `test_backup_keeps_its_copy_of_records_that_the_cluster_has_lost`.

## Epochs

- **Symptom.** If the restore's clock was behind that of an earlier recovery, reports never counted a feed again.
- **Cause.** Restored segments had epoch 1, so `recover` took its clock as the epoch, below those that the rollups' cursors name.
- **Fix.** The manifest has each log's epoch, and the restored segments get it.
- **Test:** `test_reports_continue_after_a_restore_whose_clock_precedes_an_earlier_recovery`.
