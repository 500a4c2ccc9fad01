# An accepted loss of records deleted their intact parts

- **Found by** an independent tester (a model), in the explicit record of accepted losses ([accepted-losses](../accepted-losses.md)).
- **Symptom:** when the segment's file returned, or a backup that had it was restored, its windows got 500 while the cluster was `healthy`.
- **Cause:** the part audit skipped the lost records, so their parts looked like orphans. No audit followed the end of a loss.
- **Fix:** a batch of the audit has the lost ranges, and removes no part in them. The end of a loss makes the audit verify the feed again. A lost segment of a rebuilt chain, whose sizes are unknown, counts as having parts. The parts stay until retention.
- **Test:** `test_parts_of_a_lost_segment_outlast_the_acceptance`
- **Cost:** the parts of lost records occupy their disks until retention, and the end of a loss costs one audit of the feed. No format changed.
