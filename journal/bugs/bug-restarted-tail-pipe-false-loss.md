# A pipe that was stopped and repeated stated a false loss

- Found by: an independent tester (a model).
- Symptom: `tail -c +1 -f FILE | collect -` got SIGTERM twice. The feed had 300 of 300 packets and `unknown_losses=1`.
- Cause: Since [an earlier fix](bug-interrupted-copy-hides-crash-loss.md), every stopped copy kept the capture marked as
  running, also if it had set that mark itself.
- Fix: Such a copy clears its own mark. It does not report the capture as complete, so a crash marker in a spool
  remains a loss. That loss was also stated twice, and is now stated once.
- Tests: `test_pipe_that_is_stopped_and_repeated_is_no_loss`, `test_crash_with_a_spool_is_one_loss_after_a_stopped_copy`
- Cost: One optional field in the request.
