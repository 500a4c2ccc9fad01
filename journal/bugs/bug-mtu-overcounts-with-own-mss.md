# `--mtu` invented segments if the sender's own MSS was the smaller

Found by an independent tester (a model).

- **Symptom.** 1,089 packets for 887 segments, without a loss.
- **Cause.** The smaller MSS of both SYNs was used. `TCP_MAXSEG` and `advmss` give the same handshake, but only the first limits the sender.
- **Fix.** The first merged packet that is a multiple of exactly one of the two sizes decides. Before it, a packet whose count depends on that has the lower count and an unknown loss.
- **Tests.** `StreamSourceTest.MergedPacketIsSplitByTheSegmentSizeOfItsHandshake`.
- **Cost.** One more table entry for such a connection. A first write that happens to be a multiple of the wrong size misleads it.
