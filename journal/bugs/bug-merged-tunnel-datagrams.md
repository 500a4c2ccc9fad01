# Merged datagrams of a UDP tunnel counted as copies of the first

Found by an independent tester (a model), with `--decapsulate` and UDP GRO on the capture interface.

- **Cause.** Every segment of a merged packet got its first inner header. That is right if the inner TCP was merged, but each merged outer datagram has its own inner packet.
  64 GTP-U datagrams from 64 sources gave 2 links of 32 packets on an interface, and 2 packets from a file, both without a loss.
- **Fix.** The first inner packet counts once. An interface states the others as `lost_packets`, because its snapshot lacks their headers. A file states an unknown loss if
  36 or more bytes of a UDP tunnel follow the inner packet.
- **Not built.** Decoding the other datagrams of a full-length file would make a packet's count depend on the snapshot length, which the ledger's keys ignore.
- **Tests.** `InterfaceSourceTest.MergedTunnelDatagramsAreNotCopiesOfTheFirstInnerPacket`, `test_merged_tunnel_datagrams_are_a_loss`.
- **Limits.** In a file, a mirrored frame with so long a trailer is also stated as a loss, and a merge whose first inner packet is not IP is not.
