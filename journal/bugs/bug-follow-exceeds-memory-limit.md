# Followers exceeded `memory_limit`

- **Found by** an independent tester (a model).
- **Symptom:** 200 followers took a node of 256 MiB to 655 MiB.
- **Cause:** a response of 256 answers was admitted as one.
- **Fix:** a follower takes a grant of [`ResponseMemory`](bug-history-exceeds-memory.md) once it has windows.
- **Test:** `UnsentFollowResponsesAreBounded` in `tests/query/query_service_test.cc`.
- **Cost:** followers that catch up together can get 429, and small nodes return fewer windows per response.
