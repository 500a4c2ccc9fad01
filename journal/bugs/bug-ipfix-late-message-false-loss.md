# A late IPFIX template message was stated as loss

- Found by: an independent tester (a model)
- Symptom: All 1,000 records arrived, with `lost_packets` 20.
- Cause: A step back without an open gap was a restart.
- Fix: A message is late if its export time is not newer and it lies in a gap, has no records, or precedes the first
  message.
- Test: `IpfixTest.LateMessageIsToldFromARestart`
- Cost: None known.
