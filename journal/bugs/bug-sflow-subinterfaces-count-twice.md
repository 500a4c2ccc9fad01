# sFlow of both directions counted twice at subinterfaces, unstated

Found by an independent tester (a model).

- **Symptom.** 1,999 of 2,000 packets counted twice, without a loss.
- **Cause.** No interface was in all samples of a source, so an identical packet of two sources had no effect.
- **Fix.** Such a packet is an unknown loss, at most once per 1,024 samples. The count stays too high: omitting only identical packets would be exact only at 1:1.
- **Tests.** `SflowRepeatedTrafficTest.RepetitionAtSubinterfacesIsAnUnknownLoss`.
- **Cost.** Every sample without a direction of its own is hashed, if the agent has several sources.
