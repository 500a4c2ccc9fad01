# An older `--follow` collector fenced its successor

- **Found by** an independent tester (a model).
- **Symptom:** a new file made the successor exit as fenced; 1,000 samples were missing.
- **Cause:** each file opened a new session, and an empty directory opened none.
- **Fix:** a process keeps one session for all its inputs, and `--follow` opens it at its start.
- **Test:** `FeedWriterTest.ContinuedSessionDoesNotFenceAnIdleSuccessor`, `test_follower_of_an_empty_directory_does_not_fence_its_successor`.
- **Cost:** the protocol changed.
