# Time ranges of an unreachable feed made the queries of other feeds get 429

- **Found by** an independent tester (a model), who tried the same fix for windows.
- **Symptom.** With etcd and one feed's leader paused, and 100 analysts asking that feed for `from=-5m`, 12 of 21 queries of a healthy feed got 429.
- **Cause.** A time range took an evaluation slot, and then waited for the feeds' tails.
- **Fix.** It first waits for the tails of the feeds whose leaders are unreachable, by the test that windows use. Reading all tails before the admission would be simpler, but waiting requests would then hold up to 1,024 tails each.
- **Test.** `test_queries_of_an_unreachable_feed_cause_no_refusal_for_other_feeds`, now with ranges, histories and reports. It depends on timing, so it is outside CI.
- **Cost.** None without an unreachable node: one more look at the peers' health per range. A slot is still held if the leader fails after the admission.
