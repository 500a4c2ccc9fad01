# Merged TCP in a tunnel was undercounted

- Found by: an independent tester (a model)
- Symptom: 14,006 of 14,504 segments, or 512 of 1,504, with no loss.
- Cause: The tunnel's headers were not subtracted from the MTU, and only the outer checksum was examined.
- Fix: If the innermost TCP checksum is left to offload, the MTU less the tunnel's headers splits the packet;
  without `--mtu` it is an unknown loss. Mirrored packets keep the whole MTU. PPPoE and MPLS headers outside a
  tunnel are not subtracted.
- Test: `StreamSourceTest.MergedPacketInATunnelSharesTheMtuWithItsHeaders`
- Cost: Packets above the MTU are decapsulated to examine them.
