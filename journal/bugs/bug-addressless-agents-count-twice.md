# Linked sFlow switches without an address were never refused

Found by an independent tester (a model).

- **Symptom.** All 2,000 packets counted twice.
- **Cause.** The detector and the excluded ports named an agent by its stated address alone.
- **Fix.** The sender's address stands for an unspecified one. Only an equal packet is evidence for such agents: a reference capture has the same flows, but different packets, at two such senders.
- **Tests.** `SflowRepeatedTrafficTest.SenderNamesAnAgentWithoutAnAddress`.
- **Cost.** None.
