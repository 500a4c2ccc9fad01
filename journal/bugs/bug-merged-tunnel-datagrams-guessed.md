# Merged tunnel datagrams were guessed from one length

Found by an independent tester (a model).

- **Symptom.** Datagrams after an inner ARP frame vanished (merged_tunnel_begins_with_arp), and a trailer of 36 zeros was a loss (tunnel_trailer_false_loss).
- **Cause.** The check needed the first inner packet's IP length, and never looked at the remaining bytes.
- **Fix.** The remainder is a loss if it has an IP header, or if it was not captured and may have one.
- **Tests.** `StreamSourceTest.RemainderOfATunnelDatagramIsALossOnlyIfItHasAPacket`.
- **Cost.** A long trailer beyond the snapshot length is still an unknown loss, because nothing tells it from a datagram.
