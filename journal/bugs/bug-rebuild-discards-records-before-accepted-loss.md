# A rebuild of etcd discarded the intact records before an accepted loss

- **Found by** an independent tester (a model), in the explicit record of accepted losses ([accepted-losses](../accepted-losses.md)).
- **Symptom:** `recover` needed a new acceptance, and six more windows got 410.
- **Cause:** a shortened copy is never closed, so nothing proved the end of its segment.
- **Fix:** an accepted loss that begins exactly at that end proves it.
- **Test:** `test_rebuild_keeps_the_records_before_an_accepted_loss`
- **Cost:** `recover` read all headers of a log once per segment, which is quadratic; not measured. No format changed.
- **Since then** [complete copies](../accepted-losses.md#complete-copies) have replaced this fix.
