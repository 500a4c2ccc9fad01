# A separately numbered IPFIX options message without its template discarded the templates

- **Found by:** an independent tester (a model). It is a regression against 0.4.0.
- **Symptom:** 1,800 to 3,600 of 6,000 samples counted, with stated losses.
- **Cause:** The message looked like a restart, which removed its own template. As an unknown set it then confirmed that restart, so [the former run](bug-ipfix-options-sequence-discards-templates.md) was never restored.
- **Fix:** While a restart is unconfirmed, an options template of the former run decodes such a set, into that run's rates. They apply only if its sequence continues.
- **Test:** `IpfixTest.OptionsWithTheirOwnSequenceNeedNoTemplate`.
- **Cost:** None.
