# A collector retried forever after the cluster was restored

- **Found by** an independent tester (a model).
- **Symptom:** nothing was acknowledged, and the collector never exited.
- **Cause:** the leader waited for predecessors that the restore had removed. A session of a discarded epoch was retried likewise.
- **Fix:** each frame states the acknowledged sequence. A leader with a quorum refuses both cases as `gap`. The collector spools its buffer and exits with 1, and its next run delivers the spool.
- **Test:** `FeedStateTest.FrameDoesNotWaitForPredecessorsThatTheLogHasLost`, `FeedWriterTest.SessionOfADiscardedEpochFailsPermanently`, `SpoolTest.FailedWriterSpoolsItsBuffer`.
- **Cost:** the protocol changed.
