# An IPFIX probe lost its egress records

Found by an independent tester (a model).

- **Symptom.** 1,000 of 2,000 records counted, without a loss.
- **Cause.** One address pair in both directions marked the only port as forwarding.
- **Fix.** Records whose input is their output are no evidence of forwarding.
- **Tests.** `IpfixTest.ProbeKeepsItsEgressRecordsAfterOneLinkInBothDirections`.
- **Cost.** A packet that leaves through its input port and is sampled in both directions counts twice, as in 0.4.0.
