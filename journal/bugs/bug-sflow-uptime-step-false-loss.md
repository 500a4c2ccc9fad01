# A late sFlow datagram was counted and also stated as lost

- Found by: an independent tester (a model)
- Symptom: A datagram that was 3 datagrams late gave 10 `lost_packets` if the agent's uptime advanced by 1 s meanwhile.
- Cause: A gap also closed after 1 s of uptime.
- Fix: Only 64 later datagrams, a restart, a socket's timeout or the end of the input close it.
- Test: `test_late_sflow_datagram_is_no_loss_at_any_uptime_step`, which failed before.
- Cost: In a capture, the gap of an agent with under 64 datagrams per second is stated later than before.
