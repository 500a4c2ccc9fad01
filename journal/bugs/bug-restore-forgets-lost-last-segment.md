# A restore or a rebuild forgot the accepted loss of a last segment

- **Found by** an independent tester (a model).
- **Symptom:** the restored feed ended before the loss, and used its sequence numbers and window indexes again. A rebuild did the same, after a new acceptance.
- **Cause:** a log ended at the last record on a disk.
- **Fix:** the lost end is on the disks too, with the time and the checkpoint of the last record. A backup's manifest has those in `lost_last_record`.
- **Test:** `test_rebuild_and_restore_keep_the_accepted_loss_of_a_last_segment`.
- **Cost:** one more field in version 2 of the manifest.
