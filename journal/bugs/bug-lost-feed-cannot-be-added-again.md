# A feed that a recovery had lost got no leader when it was added again

- **Found by** an independent tester (a model).
- **Symptom:** a node with the feed's segments rejoined after `recover --accept-data-loss`. `admin add-feed` then failed with "the disk is ahead of etcd", and queries of all feeds got 503.
- **Cause:** the head of an added feed had no `newest_segment`, so the discarded segments counted as newer than etcd.
- **Fix:** a recovery that lacks several disks sets it just below its own epoch. Later recoveries keep that bound, from `accepted_loss_epoch` in the disks' saved history. Other recoveries set none, and later segments still stop a takeover.
- **Tests:** `RecoveryPlanTest.AddedFeedReplacesOnlySegmentsFromBeforeAnAcceptedLoss`, `test_lost_feed_is_added_again_after_two_further_recoveries`.
- **Cost:** one more empty segment for a feed that is added after such a recovery. One optional field in `EtcdHistory`.
