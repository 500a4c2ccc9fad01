# A later pipe made a crashed pipe's spool state a false loss

- Found by: an independent tester (a model).
- Symptom: One unknown loss after a crashed pipe's copy was collected without the spool, and another pipe has ended.
- Cause: The stored session held only the last ended capture, and a copy without new packets writes no cursor.
- Fix: It holds the last 1,024, which is also the number of captures that a feed compares.
- Test: `test_saved_copy_is_no_loss_after_another_pipe`
- Cost: Up to 8 KiB in each feed's etcd value and session response. Two fields that no release had are now repeated.
