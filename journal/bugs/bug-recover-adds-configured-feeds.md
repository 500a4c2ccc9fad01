# `recover` created feeds from a node's configuration

- **Found by** an independent tester (a model).
- **Symptom:** with a changed `initial_feed_count`, the recovered cluster had further feeds, which changed the answers for all feeds.
- **Cause:** no disk recorded which feeds the cluster was created with.
- **Fix:** `membership` lists the feeds, and the configuration applies only if no disk has that list.
- **Test:** `RecoveryPlanTest.SavedFeedsReplaceTheConfiguredOnes`.
- **Cost:** up to 9 bytes per feed in that file.
