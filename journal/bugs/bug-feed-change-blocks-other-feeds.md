# A feed change blocked requests for other feeds

- **Found by** an independent tester (a model).
- **Symptom:** with one feed unreachable, adding or retiring any feed gave 503 for every follower, history and listing.
- **Cause:** they waited until no feed was undecided, although they use no merged offsets.
- **Fix:** they wait only until the frontier lists the feeds that they name. A retirement is decided from that feed's tail alone.
- **Test:** `UndecidedFeedChangeBlocksNoOtherFeed` in `tests/query/query_service_test.cc`.
- **Cost:** none.
