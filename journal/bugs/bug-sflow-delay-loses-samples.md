# The delay for a further sFlow agent lost spooled samples

Found by an independent tester (a model), in unreleased code.

- **Symptom.** After a kill or a fence within 10 s of a second agent's first sample, 10 of 500 samples counted, also if they had been in the spool. A loss during the delay was stated in an earlier window.
- **Cause.** The decoder held the samples in memory, while the sender committed their records and their losses.
- **Fix.** The delay is deleted. It prevented the double count of linked switches for only about 39% of the seeds ([sample-proofs.md](../sample-proofs.md)).
- **Tests.** `test_further_sflow_agents.py`, `SflowStreamTest.SocketReturnsTheSamplesOfAFurtherAgentAtOnce`.
- **Cost.** Linked switches count twice until their refusal, with an unknown loss (`tests/known_issues/test_linked_switches.py`).
