# Cursors skipped windows after a second recovery, or of a lost feed that was added again

- **Found by** an independent tester (a model).
- **Symptom:** after `recover --accept-data-loss`, a cursor after discarded windows got 200 and skipped their replacements.
- **Cause:** a recovery reused epochs, which are the versions in cursors. Two recoveries from one disk added the same constant to the same epoch. A feed
  that no disk knew began again at epoch 1, without a truncation.
- **Fix:** a recovered log's epoch is the time of the recovery. The recovery also stores a head with that epoch and a truncation at 0, with which every later
  log begins. Once its own log has had a truncation, the publisher checks each added feed for one. A version above the feed's epoch, as after a recovery
  whose clock was ahead, counts as no version.
- **Tests:** `test_second_recovery_from_the_same_disk_rewinds_a_cursor`, `test_recovery_rewinds_a_cursor_of_a_lost_feed_that_is_added_again`.
- **Cost:** one etcd key, one more etcd read when a log is created, and epochs of 16 digits. Each feed that is added after a lossy recovery has a rollback:
  its cursors have a version, and stored summaries of its first 2^24 packets are not used. Until a lost feed is added again, its cursor gets 400.
