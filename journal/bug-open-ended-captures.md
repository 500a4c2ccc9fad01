# A later pipe makes a crashed pipe's spool state a false loss (open)

- Found by: an independent tester (a model).
- Symptom: One unknown loss after a crashed pipe's copy was collected without the spool, and another pipe has ended.
- Cause: `StoredSession::ended_capture` holds only the last capture, and a copy without new packets writes no cursor.
- Attempt: None was built. Storing several captures changes the stored session and the RPC, and only raises the limit.
- Test: `test_saved_copy_is_no_loss_after_another_pipe` (expected to fail)
