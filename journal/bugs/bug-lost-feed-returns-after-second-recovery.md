# A feed that one recovery had lost returned in the next

- **Found by** an independent tester (a model).
- **Symptom:** a node with the feed's segments rejoined after `recover --accept-data-loss`. The next `recover` restored the feed and its packets.
- **Cause:** any segment added its feed, because a feed can have segments before a disk has saved its addition.
- **Fix:** etcd's history, which each disk saves, has the epoch at which feeds begin since the latest recovery. An older segment adds no feed.
  A disk whose history lacks the latest `accepted_loss_epoch` adds no feed either. That applies only once some disk has a record from after the loss, so that a
  mistaken recovery can be repeated with more disks.
- **Tests:** `RecoveryPlanTest.UnsavedFeedReturnsOnlyIfItWasAddedAfterTheLatestRecovery`, `test_disk_that_never_rejoined_restores_no_lost_feed`.
- **Cost:** one optional field in `EtcdHistory`.
