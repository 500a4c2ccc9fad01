# An sFlow record of length 0 disabled byte reports

Found by an independent tester (a model).

- **Symptom.** Every byte query of that time got 400.
- **Cause.** The length was stored unchecked, and 0 means that a packet has none.
- **Fix.** It counts as at least an IPv4 header. An IPFIX record with an empty packet section, which was dropped silently, is now an unknown loss.
- **Tests.** `SflowTest.RecordOfLength0HasTheLengthOfAHeader`, `IpfixTest.RecordWithAnEmptySectionIsALoss`.
- **Cost.** None.
