# A drill-down did not name the feed without ports

Found by an independent tester (a model).

- **Symptom.** Ports and bytes vanished from a drill-down once a selected feed had none, and the page did not say which feed.
- **Cause.** An answer with `services=auto` only omits them.
- **Fix.** The page then sends one request with `services=true`, and shows its refusal, which names the feeds.
- **Test.** `test_drill_down_names_the_feed_without_ports`.
- **Cost.** One more drill-down per view without ports. It is not polled.
