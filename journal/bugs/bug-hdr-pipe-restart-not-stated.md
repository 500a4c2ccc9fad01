# The time between two collectors of a `.hdr` pipe was not unobserved

- **Found by:** an independent tester (a model).
- **Symptom:** 5,000 of 9,000 headers were missing without a loss.
- **Cause:** Only recent timestamps made a pipe a running one.
- **Fix:** The entry of a pipe that is stopped before its end records that, also through a spool. The next stream then states the gap, unless it resumes that pipe.
- **Tests:** `test_time_after_a_stopped_pipe_is_unobserved`.
- **Cost:** One field in the ledger. If a `.hdr` pipe's writer exits by itself, the pipe is complete, and no gap follows.
