# Tunnel packets between aggregates counted twice without a statement

Found by an independent tester (a model).

- **Symptom.** 4,000 samples for 2,000 GTP-U packets, without a loss.
- **Cause.** Samples of tunnels were not compared at all.
- **Fix.** A tunnel packet that two sources report is an unknown loss. No sample is omitted.
- **Tests.** `SflowRepeatedTrafficTest.RepeatedTunnelPacketsAreAnUnknownLoss`.
- **Cost.** One table entry for each such sample. Samplers that never draw the same packet give no evidence.
