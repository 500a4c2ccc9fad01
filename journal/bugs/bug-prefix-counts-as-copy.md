# The records before an accepted loss counted as a copy of the whole segment

- **Found by:** an independent tester (a model), with `prefix_copy_counts_as_whole.py`.
- **Symptom:** after the accepted loss of a record inside a segment, disks could be replaced one by one in a `healthy` cluster until the later records were gone.
- **Cause:** repair leaves a file with the records before the unreadable one, and the survey counted every file that had a record.
- **Fix:** only a copy that reaches the end of the remaining records counts. Repair still cannot copy the records after the loss, which is a known issue.
- **Test:** `test_missing_copy_of_the_records_after_a_loss_is_reported[0.3-6]`.
- **Cost:** the cluster is not `healthy` after such a replacement, until retention deletes the segment.
- **Since then** [complete copies](../accepted-losses.md#complete-copies) have replaced this fix, and `test_records_after_a_loss_outlast_the_replacement_of_every_disk` its test.
