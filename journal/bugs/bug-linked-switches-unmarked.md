# Linked sFlow switches counted twice until their refusal

Found by independent testers (models).

- **Symptom.** The feed represented 14.5 million packets for 7.3 million, without a mark until the refusal.
- **Cause.** Two samplers share a packet once in N samples.
- **Fix.** A further agent is an unknown loss unless `--sflow-exclude-ports` is given. The double count remains ([sample-proofs.md](../sample-proofs.md)).
- **Tests.** `test_linked_switches_that_draw_different_packets_count_once`, `SflowStreamTest.SocketReturnsTheSamplesOfAFurtherAgentAtOnce`.
- **Cost.** Unconnected switches get that loss too, without `--sflow-exclude-ports none`.
