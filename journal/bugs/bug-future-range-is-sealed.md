# A range that ends in the future was sealed

- **Found by** an independent tester (a model).
- **Symptom:** with all feeds retired, the range was `sealed` and later gained a feed.
- **Cause:** only the feeds of the cut decided the state.
- **Fix:** `all` is `open` until the publisher's log has reached `to`. See [the mechanism](bug-sealed-range-changes-after-retirement.md).
- **Test:** `RetirementClosesTheLogAndSealsItsTimeRanges` in `tests/query/query_service_test.cc`.
- **Cost:** none.

Refusing a future `to` with 400 was tried first and undone: the promise check, like a report of the current hour, uses such ranges, and `open` is a true answer.
