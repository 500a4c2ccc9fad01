# A stop after a separately numbered IPFIX options message lost the templates

Found by independent testers (models).

- **Symptom.** All later records were unknown losses until the next template. A capture that ended there had a false loss.
- **Cause.** The snapshot lacked the state from before an apparent restart, whose gap was closed before the next message could refute it.
- **Fix.** The snapshot has that state. The gap stays open for 60 s, or until the next message if the exporter has numbered its options separately before.
- **Tests.** `test_command_that_ends_with_an_options_message_keeps_the_templates`, `IpfixTest.OptionsWithTheirOwnSequenceAreNoRestart`.
- **Cost.** A command that ends with an exporter's first such message still states an unknown loss.
