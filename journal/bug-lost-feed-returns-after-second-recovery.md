# A feed that one recovery had lost returned in the next

- **Found by** an independent tester (a model).
- **Symptom:** a node with the feed's segments rejoined after `recover --accept-data-loss`. The next `recover` restored the feed and its packets.
- **Cause:** any segment added its feed, because a feed can have segments before a disk has saved its addition.
- **Fix:** etcd's history, which each disk saves, has the epoch at which feeds begin since the latest recovery. An older segment adds no feed.
- **Limits:** a disk that has not rejoined still lists the feed, and restores it. `test_disk_that_never_rejoined_restores_no_lost_feed` shows that.
- **Test:** `RecoveryPlanTest.UnsavedFeedReturnsOnlyIfItWasAddedAfterTheLatestRecovery`.
- **Cost:** one optional field in `EtcdHistory`.
