# A feed that was added later expired an old range

- **Found by** an independent tester (a model).
- **Symptom:** 410 for a range whose packets all existed.
- **Cause:** every feed was a candidate, and its retention floor was after `from`.
- **Fix:** a feed is a candidate only if it was active at `to` or can have a frame in the range. See [the mechanism](bug-sealed-range-changes-after-retirement.md).
- **Test:** `FeedsThatAreAddedLaterNeitherJoinNorExpireASealedRange` in `tests/query/query_service_test.cc`.
- **Cost:** none.
