# Histories and window listings could change after a failover

- **Found by** an independent tester (a model), from reading.
- **Symptom:** they were answered for times after the last record of the publisher's log, where a successor with a slower clock can still publish. The test shows the missing record; the change itself was not run.
- **Cause:** only `at=TIME` settled its time.
- **Fix:** `resolve_time` settles every time, also the `from` of a follower. A history's `to=now` samples `at=now` instead.
- **Test:** `TimeBoundsAreAnsweredOnlyOnceThePublishersLogHasReachedThem`.
- **Cost:** one commit for a time after the last record, so at most one per step for a repeated history.
