# Datagrams of two relays were counted and also stated as lost

- Found by: an independent tester (a model)
- Symptom: 10,000 samples, and about 10,000 lost.
- Cause: Duplicates were found across senders, but sequences were tracked per sender.
- Fix: A duplicate from another sender makes both share one state in `ExporterTable`.
- Test: `SflowTest.DatagramFromEitherRelayIsNoLoss`, `IpfixTest.MessageFromEitherRelayIsNoLoss`
- Cost: 8 more bytes per recent datagram.
