# An IPFIX restart within a second lost its new templates

Found by an independent tester (a model).

- **Symptom.** All 1,000 later records were lost.
- **Cause.** The template message passed for a late one, and the next message discarded every template.
- **Fix.** A restart keeps the templates that arrived since the last data set with a sequence number of the new run.
- **Tests.** `IpfixTest.RestartKeepsTheTemplatesOfItsOwnSequence`.
- **Cost.** None measured.
