# Queries of a feed that waited for its takeover made those of other feeds get 429

- **Found by** an independent tester (a model), as the third trigger of [one cause](bug-time-range-holds-slot-for-unreachable-feed.md).
- **Symptom.** Two nodes of a feed's open segment crashed. While 200 analysts asked for that feed, 29 of 46 queries of a healthy one got 429.
- **Cause.** A request waited outside its slot only for a leader without a connection. This leader was reachable, and answered that it was taking over.
- **Fix.** For 10 s after any such read has failed, a node reads the feeds of every request before its admission. 4 of 92 queries were refused.
  Always reading first would add a round trip to each evaluation, and leave those reads without a limit in an overload.
- **Test.** `test_blocked_feed_causes_no_lasting_refusal_for_other_feeds`, outside CI because it depends on timing.
- **Cost.** In those 10 s, each evaluation and each time range reads its feeds' boundaries or tails twice.
- **What remains.** The requests that were admitted before the first failure hold their slots: `test_blocked_feed_causes_no_refusal_for_other_feeds`.
  A second tester found the same with the memory of large responses, which is reserved before the handler runs: `test_large_responses_of_an_unreachable_feed_cause_no_refusal`.
