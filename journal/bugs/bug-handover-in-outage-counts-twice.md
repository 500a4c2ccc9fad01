# Two collectors of one interface counted an outage's packets twice (partly fixed)

- Found by: an independent tester (a model).
- Symptom: A second collector started during an outage. The feed counted about 3,590 of 3,000 packets.
- Cause: Only the cluster fences, so the first collector could commit its buffer before the second had a session.
- Fix: A collector of an interface or a pipe binds an abstract Unix socket until its session opens. Another one with the
  same cluster, feed and input withholds what it reads meanwhile. It is then fenced, or sends those packets if the
  second collector exits or opens no session for 20 s while the leader answers.
- Test: `test_packets_of_two_collectors_in_an_outage_count_once`
- Cost: At most six system calls per 5 ms. The read that spans the second collector's start is withheld whole, which is part of
  the stated loss. If two pipes of one feed have different packets, the first one's are lost from the second one's start,
  which is stated; before, a race decided that.
- Open: Collectors on different hosts or with different arguments, the milliseconds between the second one's first
  packet and its announcement, and a later delivery of the spool of either. Dropping frames by capture time was designed
  but not implemented: two sockets give a packet different timestamps, and a frame cannot be cut at a packet, so it
  would discard packets that only one collector has. Expected failure: `test_spool_of_a_replaced_collector_adds_no_duplicate`.
