# A fenced pipe with a spool stated no loss

- Found by: an independent tester (a model).
- Symptom: 1,000 of 1,500 packets and `unknown_losses=0` after a second collector took the feed.
- Cause: The run marker was only in the spool, which the successor cannot use while it is locked.
- Fix: The fenced collector reports its capture to the leader, and then deletes the marker. The leader stores it in
  etcd, and the next record of another input states one loss. That record names the capture, so a repeated report or a
  failover adds none. A copy of the capture is no loss.
- Test: `test_fenced_pipe_with_a_spool_is_one_loss_unless_its_copy_follows`
- Cost: Optional fields in the request, the stored session and the checkpoint. One call before the exit, which is
  retried for 3 s. If it fails, only the spool has the marker, as after a crash. Two reports without a record between
  them are one loss.
