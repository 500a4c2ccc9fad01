# IPFIX options with their own sequence numbers discarded the templates

Found by an independent tester (a model).

- **Symptom.** 1,500 of 2,000 records were lost.
- **Cause.** One step back was a restart.
- **Fix.** The former run stays in memory until a message with packets follows, and is restored if that continues its sequence.
- **Tests.** `IpfixTest.OptionsWithTheirOwnSequenceAreNoRestart`.
- **Cost.** Such an exporter gets a false unknown loss if no packet follows its options before the gap closes. The snapshot lacks the former run, so a command that ends there still loses the templates.
