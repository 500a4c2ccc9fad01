# After a rollback, `--prune` deleted a file whose history was unknown

- **Found by** reading.
- **Symptom:** the cluster lost a file's last record and was rolled back. The next backup omitted the file, and `--prune` deleted the only copy. The [first fix](bug-rollback-drops-backup-of-lost-records.md) covered only feeds at feature version 5, and no file that ends where the rollback begins.
- **Cause:** one decision had two uses. A file that may be of a discarded history must stay out of the new manifest, but must not be deleted.
- **Fix:** `--prune` keeps, and names, each earlier manifest with a file that no kept manifest has, and that covers unexpired sequence numbers whose records or parts the new backup lacks. That needs no state, and no proof of a history.
- **Extended** after a tester's lead: if the log was rolled back without a restore, any such file above the floor counts, because it has the confirmed records that the takeover lost. `test_prune_keeps_the_only_copy_of_a_lost_log_end` shows it.
- **Rejected:** the log's truncations would prove more files, but a rebuild of etcd forgets them, so this rule would still be needed.
- **Test:** `test_rollback_drops_a_lost_file_only_if_it_discards_its_records`. No test has such a file of another log or with lost parts.
- **Cost:** that backup's disk space, until retention passes the loss or the operator deletes its manifest.
- **A third tester** found that a rebuild of etcd can lose a feed's end without changing its `rollback_epoch`. A change of any log's now counts for all logs (`test_prune_keeps_the_only_copy_of_an_end_that_a_rebuild_has_lost`). I first compared the lost periods, but such a feed has none.
