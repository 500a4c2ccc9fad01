# Corruption beside an accepted record was never repaired

- **Found by** an independent tester (a model).
- **Symptom:** a further record became corrupt in two copies. The cluster stayed `healthy`, the third node was `safe_to_stop`, and the record was lost with its disk. Such a segment also got no further copy, so a drain waited.
- **Cause:** all copies stayed corrupt after the acceptance, so a further corruption changed no state, and no transfer could pass the lost record.
- **Fix:** repair rewrites the copies without the lost payloads. They are then intact, and are scrubbed, counted and copied like any others.
- **Tests:** `test_corruption_beside_an_accepted_record_is_repaired`, `test_drain_copies_the_records_after_an_accepted_corrupt_one`, `RandomLossTest`.
- **Cost:** see [complete copies](../accepted-losses.md#cost).
