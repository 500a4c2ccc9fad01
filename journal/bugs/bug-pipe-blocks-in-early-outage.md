# A pipe was not read during an outage that preceded its first packet

- Found by: an independent tester (a model).
- Symptom: tcpdump dropped 28,792 of 40,000 packets, and no loss was stated.
- Cause: Without a spool, a session that had once opened counted as proof that the cluster was up. The collector then
  waited for a second session without a timeout.
- Fix: The pipe is buffered unless the leader answers a lookup within 1 s, as with a spool.
- Test: `test_pipe_is_read_during_an_outage_that_precedes_its_first_packet` failed before.
- Cost: One call per running capture. The limit of 1 s caused [a regression](bug-stalled-repeated-pipe.md).
