# Skipped intervals beyond 720 were never ranked

- **Found by** an independent tester (a model): `answers/deferred_rollups_abandoned`.
- **Symptom:** `skipped_seconds` stayed 200, and a flood was in no ranking.
- **Cause:** the queue is in every record's checkpoint, and was bounded by dropping its oldest entry. A rollback of any feed cleared it.
- **Fix:** a full queue is replaced by a reference to the record that lists it. A queued cut is abandoned only if its own last frames are gone.
- **Test:** `test_every_interval_of_a_long_backlog_is_ranked`.
- **Cost:** two fields of the checkpoint, at feature version 5. Below that, the list is unbounded.
