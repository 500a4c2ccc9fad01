# One tunnel on two members of an aggregate removed the samples of one

Found by an independent tester (a model).

- **Symptom.** 1,584 of 4,000 samples were omitted.
- **Cause.** One flow that changed its source 8 times was proof of opposite sides, and a flow's hash has no SPI.
- **Fix.** Tunnels and fragments are no evidence. The alternating flows must exceed by 4 those that had one source for 16 samples.
- **Tests.** `SflowRepeatedTrafficTest.FlowsThatANeighborBalancesOverMembersAllCount`.
- **Cost.** With fewer than 4 flows, only an identical packet shows both directions, which takes about N samples at 1:N. A neighbor that sprays all packets is still misjudged.
