# Gaps in sample sequences were omitted or understated

- Found by: an independent tester (a model)
- Symptom: 100 missing samples were stated as 10 or 0, without an unknown loss.
- Cause: A stream had one gap counter. An irregular source was skipped, an uptime wrap was a restart, and any
  earlier IPFIX sequence number was late.
- Fix: `SflowStream` and `IpfixSequence` keep each gap as a range with its own age, which only a sequence number
  within it fills. A gap of an irregular source is an unknown loss. A jump of a source's sequence without a missing
  datagram still states nothing, because no sample was sent.
- Test: `SflowTest.GapIsStatedDespiteAnUptimeWrapOrAnIrregularSource`, `IpfixTest.LateMessageIsToldFromARestart`
- Cost: None known.
