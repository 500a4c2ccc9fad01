# One history exceeded `memory_limit`

- **Found by** an independent tester (a model).
- **Symptom:** a history of 1,024 feeds took a node of 256 MiB to 401 MiB.
- **Cause:** it was admitted with a constant estimate.
- **Fix:** `ResponseMemory` admits a history by its points, feeds and ranks, and holds the grant until the body is destroyed. Queries of over 64 feeds use it too.
- **Test:** `HistoryThatExceedsTheMemoryOfAResponseIsRefused` in `tests/query/query_service_test.cc`.
- **Cost:** a history above a quarter of `memory_limit` gets 413.
