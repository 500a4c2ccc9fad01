# `at=TIME` changed after a failover

- **Found by** an independent tester (a model).
- **Symptom:** a publisher whose clock was behind wrote a frontier before a time that had been answered.
- **Cause:** the answered time was only in the memory of the previous publisher.
- **Fix:** `at=TIME` waits for a record of that time or later, which the publisher writes on demand.
- **Test:** `PastTimeIsAnsweredOnlyOnceThePublishersLogHasReachedIt` in `tests/query/query_service_test.cc`.
- **Cost:** one commit for a query of a time after the last record.
