# IPFIX exporters behind one address were one device

Found by an independent tester (a model).

- **Symptom.** All 1,000 egress records of one router were omitted.
- **Cause.** The device's key was only the sender's address.
- **Fix.** It includes the record's exporter address. The source port and the domain cannot serve, because they also differ between line cards. A record with equal interfaces, as of a probe, is compared by its addresses.
- **Tests.** `IpfixTest.UnrelatedRecordsOfBothDirectionsAllCount`.
- **Cost.** None measured. Relayed exporters whose records have no exporter address are still one device, with a warning.
