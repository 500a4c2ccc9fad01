# The placeholders of a gap hid its returned segments from a rebuild

- **Found by** an independent tester (a model), in [complete copies](../accepted-losses.md#complete-copies). A regression.
- **Symptom:** three segments were missing at a rebuild, and returned. A second rebuild ignored two of them without a warning.
- **Cause:** a gap that a rebuild finds is one segment, so its placeholders span other segments. They counted as records, which an equal position of the same epoch does not replace.
- **Fix:** files take precedence over the placeholders of another segment. Those of a gap between epochs only state the acceptance. An attempt to order them by a later id had hidden files in the same way.
- **Tests:** `PlaceholdersOfAGapHideNoReturnedSegment` tries all subsets of four segments; `PlaceholdersOfAGapHideNoReturnedEndOfItsPredecessor`; `test_loss_that_a_rebuild_has_accepted_needs_no_second_acceptance`.
- **Cost:** none.
