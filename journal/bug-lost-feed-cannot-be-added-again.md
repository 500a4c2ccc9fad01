# A feed that a recovery had lost got no leader when it was added again

- **Found by** an independent tester (a model).
- **Symptom:** a node with the feed's segments rejoined after `recover --accept-data-loss`. `admin add-feed` then failed with "the disk is ahead of etcd", and queries of all feeds got 503.
- **Cause:** the head of an added feed had no `newest_segment`, so the discarded segments counted as newer than etcd.
- **Fix:** a recovery that lacks several disks sets it just below its own epoch. The next recovery keeps that bound, from the disks' saved history. Other recoveries set none, and later segments still stop a takeover.
- **Open:** the saved history describes only the latest recovery, so the refusal returns after two further ones. Keeping the bound needs another field in `EtcdHistory`; setting it in every recovery could discard packets whose loss nobody accepted. This case has no test yet.
- **Tests:** `RecoveryPlanTest.AddedFeedReplacesOnlySegmentsFromBeforeAnAcceptedLoss`.
- **Cost:** one more empty segment for a feed that is added after such a recovery. No format changes.
