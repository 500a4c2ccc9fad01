# A collector that was fenced before its first frame stated no loss

- Found by: an independent tester (a model).
- Symptom: 501 of 1,001 packets and `unknown_losses=0` after a pipe without a spool and its replacement both began
  during an outage. A feed's first collector of an interface did the same.
- Cause: Only a pipe with a spool reported a fence. The other inputs relied on a mark in their committed frames.
- Fix: A running capture's pipe without a spool, and an interface or socket with buffered packets, report the fence if
  no frame is acknowledged.
- Tests: `test_fenced_pipe_without_a_spool_is_one_loss_unless_its_copy_follows`,
  `test_interface_collector_that_is_fenced_before_its_session_is_a_loss`
- Cost: One call before the exit, which is retried for 3 s; if it fails, the loss is not stated. The loss commits with
  the feed's next frame. If a first frame commits but its acknowledgement is lost, one fence can be two unknown losses.
