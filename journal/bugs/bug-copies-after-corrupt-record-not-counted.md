# A segment with an accepted corrupt record lost all copies while the cluster was healthy

- **Found by** an independent tester (a model), in the explicit record of accepted losses ([accepted-losses](../accepted-losses.md)).
- **Symptom:** three disks were replaced in turn, each while `safe_to_stop`, and six further windows got 500.
- **Cause:** repair cannot copy past a gap, and the survey ignored a segment with a loss and no complete copy.
- **Fix:** the survey counts such a segment as degraded unless enough nodes have a copy of it, and its last holder as critical. **Repair still cannot copy it,** which is a known issue.
- **Test:** `test_missing_copy_of_the_records_after_a_loss_is_reported`
- **Cost:** such a segment kept the cluster from being `healthy` until retention, once a copy was missing.
- **Since then** [complete copies](../accepted-losses.md#complete-copies) have replaced this fix, and `test_records_after_a_loss_outlast_the_replacement_of_every_disk` its test.
