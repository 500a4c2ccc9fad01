# `--prune` deleted the only packets after a restore of summaries

Found by an independent tester (a model).

- **Symptom.** At feature version 4, a backup of the restored cluster continued the full backup's directory, and pruned its packets.
- **Cause.** Without cluster ids, a common record of the publisher proved the continuation.
- **Fix.** Retention moves a floor only in whole windows of level 27. If a feed's floor has risen to any other offset, only a common packet proves the continuation.
- **Test.** `test_restore_of_summaries_prunes_no_packets_at_feature_version_4`.
- **Cost.** None measured. It misses a restore whose feeds all end at multiples of 2^27.
