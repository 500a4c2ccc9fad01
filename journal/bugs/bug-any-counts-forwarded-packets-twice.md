# The interface `any` counted forwarded packets twice without a loss

- **Found by:** an independent tester (a model).
- **Symptom:** On a router, each packet counted on its input and its output interface, and the feed presented that as exact.
- **Cause:** A socket of all interfaces has one copy for each interface. So it has for a bridge, a bond, a VLAN and a veth pair.
- **Fix:** `ForwardingDetector` finds a packet on two interfaces by its IP id, its protocol, and its TCP sequence numbers or first 32 bytes of data. The addresses must be equal, or an outgoing copy's TTL be 1 below an incoming one's. Without those directions, equal keepalives of two peers were a false loss. A batch with such a packet has an unknown loss, and so has the next, for a window that begins within the first. The count is unchanged.
- **Rejected:** Omitting the second copy: NAT leaves too little for a proof, and a wrong guess would lose packets. A refusal or a loss whenever the host may forward: that is every host with containers, and 0.4.0 counted its own traffic right.
- **Limits:** A proxy, a tunnel or an encrypted link gives two different packets, and both count. A file of `tcpdump -i any` counts as it is. A copy is not recognized after about 65,000 other packets.
- **Test:** `InterfaceSourceTest.PacketOnTwoInterfacesOfAnyIsStated`.
- **Cost:** One hash for each packet of `any`, and 1 MiB. Other interfaces have one more store for each packet.
