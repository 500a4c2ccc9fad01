# The only whole copy of a segment was deleted when its node returned

- **Found by** an independent tester (a model), in the explicit record of accepted losses ([accepted-losses](../accepted-losses.md)).
- **Symptom:** five windows stayed 410, and the file that had them was gone within 15 s.
- **Cause:** the short listed copies counted as complete, so any unlisted copy was surplus.
- **Fix:** an unlisted copy that is longer than the remaining records is kept. A whole one is listed, which lets the existing verification end the loss. After a rebuild of etcd the lost end has an id of its own, so a file that returns then does not end the loss.
- **Test:** `test_unlisted_copy_ends_a_loss`
- **Cost:** a longer copy occupied its disk until retention. No format changed.
- **Since then** [complete copies](../accepted-losses.md#complete-copies) have replaced this fix.
