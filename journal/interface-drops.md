# Drops before a capture socket

## Problem

A tester (a model) lost a third of a burst in a CPU's backlog without a stated loss. That drop counts in `rx_dropped`, but so does a captured frame that no protocol handles,
such as a tagged BPDU on a mirror port. The invariant: a drop before the socket is stated, and traffic without one states nothing.

## Where a packet can be dropped

| Place | Counter | Stated as |
|---|---|---|
| The card's buffers | `rx_missed_errors`, `rx_fifo_errors`, `rx_over_errors` | `lost_packets` |
| A corrupt frame | `rx_crc_errors` | `lost_packets` |
| A frame above the MTU | `rx_length_errors`, which some cards also raise for LLC frames that they deliver | `lost_packets`, less the captured frames without IP of the last 4 s |
| The driver, a veth's MTU, a CPU's backlog | `rx_dropped` | `lost_packets`, less the captured frames without IP of about the same 200 ms |
| The card below a VLAN, a bridge or `any` | The first two rows, of that device | An unknown loss, since the packets may belong to another interface |
| The backlog of such a device, or of a bond's member | Its `rx_dropped` together with `softnet_stat` | An unknown loss |
| Such a device's driver; an XDP program; socket buffers from the emergency reserve | Shared with frames that the capture cannot see, or none | Not stated |

`rx_errors` is not used, because some drivers add wrong TCP checksums to it. Whether a driver counts one overflow in two counters is unknown, so the loss is the largest counter, with an unknown loss if they differ.
Only tap and tun devices were run. The rows on cards and bonds follow from the kernel's documentation and from memory of its drivers.

## Telling `rx_dropped` apart

| Option | Verdict |
|---|---|
| An unknown loss for each increase | A critical alert every 2 s on an ordinary mirror port |
| Only `softnet_stat` | It is per CPU, not per interface, and lacks the drivers' drops |
| A second socket that counts frames without IP in the kernel | Exact in time, but a second hook for each packet, and one shared counter for all CPUs under MPLS |
| A socket for each unknown protocol, so that the kernel counts none | Exact after each protocol's first frames, but unbounded in sockets |
| **Subtract the captured frames without IP, and consult `softnet_stat` for the rest** | Chosen. A sample is evaluated once the rings have been read past it. |

None but the last was built. It can hide a driver's drops up to the number of frames without IP in about 400 ms, which matters on links with MPLS. It hides no drop of a backlog.
