# The restart of an IPFIX exporter that counts from 1 stated a loss

Found by an independent tester (a model).

- **Symptom.** `lost_packets=1`.
- **Cause.** A restarted sequence had to begin at 0.
- **Fix.** It may begin at 1 if the former one did.
- **Tests.** `IpfixTest.RestartKeepsTheTemplatesOfItsOwnSequence`.
- **Cost.** None. A collector that missed the former run's start still states one record, because that is what a lost first message looks like.
