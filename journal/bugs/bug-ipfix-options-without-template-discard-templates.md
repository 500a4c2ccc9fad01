# A separately numbered IPFIX options message without its template discarded the templates

- **Found by:** an independent tester (a model). It is a regression against 0.4.0.
- **Symptom:** 1,800 to 3,600 of 6,000 samples counted, with stated losses.
- **Cause:** The message looked like a restart, which removed its own template. As an unknown set it then confirmed that restart, so [the former run](bug-ipfix-options-sequence-discards-templates.md) was never restored.
- **Fix:** While a restart is unconfirmed, an options template of the former run decodes such a set, into that run's rates. They apply only if its sequence continues.
- **Regression:** A tester showed that 600 samples vanished without a loss if a real restart gave them a former options template's id, and lost its templates. Such a set now also counts as undecoded in the new run, and a series of them cannot restore the former one.
- **Tests:** `IpfixTest.OptionsWithTheirOwnSequenceNeedNoTemplate`, `IpfixTest.SamplesWithTheIdOfAFormerOptionsTemplateAreALoss`.
- **Cost:** A false unknown loss if the first such options message ends a command.
