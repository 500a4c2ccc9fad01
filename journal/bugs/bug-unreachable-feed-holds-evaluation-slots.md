# Queries of an unreachable feed make those of other feeds get 429

**Found by** an independent tester (a model). Release 0.4.0 has it too.

**Symptom.** With etcd and one feed's leader paused, 24 of 49 queries of another feed were refused.

**Cause.** An evaluation took its slot, and then waited 3 s per coordinator for the lookup of its windows.

**Fix.** If a call to one of the cut's leaders has just failed, the lookup precedes the admission. Doing that always would add a round trip to every query.

**Test.** `test_queries_of_an_unreachable_feed_cause_no_refusal_for_other_feeds`, which depends on timing and so is not in CI. It failed before, and passed 2 of 2 after.

**Cost.** One more lookup for 5 s after a failed call.
