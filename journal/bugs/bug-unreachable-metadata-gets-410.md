# A window beside a lost payload got 410 while its copies were unreachable

- **Found by** an independent tester (a model), in [complete copies](../accepted-losses.md#complete-copies). A regression that was not released.
- **Symptom:** the intact window got 410, which clients take as final, and 200 once the three holders had returned.
- **Cause:** every failed read of a lost record's metadata counted as the accepted loss.
- **Fix:** it does so only if all copies lack it, or one answers that it has a placeholder there.
- **Test:** `UnreachableMetadataOfALostPayloadIsNotLost`.
- **Cost:** none.
