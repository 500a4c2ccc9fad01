# Unread responses made histories get 429

- **Found by** an independent tester (a model).
- **Symptom:** Four connections that did not read their follow responses made a history get 429 until they timed out.
- **Cause:** A stalled connection was closed only while requests waited for the HTTP server's memory, not for the query service's.
- **Fix:** Waiters for either close it.
- **Test:** `test_unread_follow_responses_yield_their_memory_to_a_history`.
- **Cost:** None.
