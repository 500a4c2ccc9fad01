# A lost carrier or a short outage stated no loss

- Found by: an independent tester (a model)
- Symptom: 7,372 of 12,350 packets, with no loss.
- Cause: Only the socket's ENETDOWN was read, and only while the link was idle.
- Fix: Each read polls the sockets' errors and the interface's `IFLA_CARRIER_DOWN_COUNT`. The pseudo-interface `any`
  has no carrier.
- Test: `InterfaceSourceTest.LostCarrierAndRestartAreOneUnknownLossEach`
- Cost: Three system calls per read.
