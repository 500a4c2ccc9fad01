# A sealed time range changed its feeds

- **Found by** an independent tester (a model).
- **Symptom:** a feed that was added later joined the range, which became `open`.
- **Cause:** once retention had deleted the frontier at `to`, the current feeds were used.
- **Fix:** the current frontier says which feeds were active at any time. See [the mechanism](bug-sealed-range-changes-after-retirement.md).
- **Test:** `FeedsThatAreAddedLaterNeitherJoinNorExpireASealedRange` in `tests/query/query_service_test.cc`.
- **Cost:** about 40 more bytes per feed in a frontier.
