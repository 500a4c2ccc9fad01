# A pipe that was fenced after its lookup stated no loss

- **Found by:** an independent tester (a model).
- **Symptom:** a running capture without a spool was fenced between the lookup of its first packet and its second session. 500 packets were missing, and `unknown_losses` was 0.
- **Cause:** only a failure of the final `flush()` reported the loss. A failure while the input started returned earlier. A socket had the same gap if its first batch was refused, because the report required a buffered header.
- **Fix:** `InputCollector::collect_input()` has one exit, which spools or reports after every failure of the writer. A refused batch counts as read. Without a spool, the refusal after a restore is reported like a fence.
- **Tests:** `test_pipe_that_is_fenced_after_its_lookup_is_a_loss` and `test_socket_whose_first_datagram_finds_it_fenced_is_a_loss` in `tests/system/test_interrupted_lookups.py`.
- **Cost:** none.
- **Open:** a fenced `.hdr` pipe states no loss. It has no identity, so a report would be a permanent false loss for every sender that continues from the acknowledged count. A collector without a spool that exits during an outage has nowhere to record its loss.
