# The publisher never started after a forced takeover

- **Found by** an earlier run of CI, and reproduced by an independent tester (a model).
- **Symptom:** queries got 503 forever, with `cannot read the last frontier`.
- **Cause:** the last frontier was only in a closed segment whose copies were lost.
- **Fix:** the frontier is its record's checkpoint, which the log's metadata keeps. A search for a past time falls back to the leader's index of times. After 30 s without the last peak index, a new one starts with a link to it.
- **Test:** `PublisherContinuesWithoutACopyOfItsLastRecord` in `tests/query/query_service_test.cc`.
- **Cost:** publisher records have format version 2, and the publisher's head in etcd holds one frontier. Times and peaks that only lost records had get [`data_loss`](bug-k17-record-corrupt-on-all-copies.md).
