# sFlow traffic that is sampled twice

## Problem

Three reference captures counted double without a warning: 224 for 112, 228 for 114, and 242 for 121.

## An agent that omits one interface

The first two give 0x3FFFFFFF as the output of each ingress sample, and as the input of each egress sample. In the second, the data source is
the parent of both subinterfaces, so no sample showed a direction. The sFlow version 5 specification reserves that value for packets that
begin or end in the device, and 0 for an unknown interface. These agents use it for "unknown".

| Option | Result |
|---|---|
| Leave out every egress sample with that input | Right for both files, but a host agent, which follows the specification, would lose all that it sends. |
| Leave out equal packets | Right for both files, whose samplers draw the same packets. Independent samplers at 1:N do that once in N times. |
| Compare address pairs | Chosen. No packet that a device originates has the source and destination of one that it receives. |

One shared unicast pair marks the output port as forwarding. The egress samples that counted before replace as many ingress samples, by the
existing mechanism, so independent samplers give exactly 500 of 1,000 in the tests. The mark is per port, so that a bridge for containers does not hide
a host's other traffic. The device's own packets on a forwarding port are lost to the count; a decision per address would count rare sources twice.

## Two switches

Which of two samples is the repetition cannot be derived: a switch changes no field, and a sample does not show where a port leads. The operator names
the ports, and the decoder only has to notice when that is needed.

| Evidence | Result |
|---|---|
| Any two agents | Refuses ordinary use. |
| One address pair or flow at two agents | Also true of a route change, which would stop a running collector. |
| The same packet within 2 s | Proof, but rare with independent samplers. Used. |
| A flow that changes its agent 8 times | Soon true for any large shared flow, and not for a moved one. Used. A flow that is balanced per packet needs `none`. |

The numbers 2 and 8 are choices, not measurements; I had no capture of real switches. Traffic that has only single-packet flows is detected after about N shared
samples, which have counted twice by then. Agents without an address cannot be told apart, or named in the option.

## Cost

With 8 agents, `analyze` of 4.2 million samples took 1.22 to 1.30 s with the comparison, 0.46 to 0.50 s with `none`, and 0.53 to 0.59 s in 0.3.0 (three runs each, on a loaded
machine). That is about 180 ns per sample. Comparing only a share of the flows would be faster, and would miss small shared links. One agent is compared only for its
first 4,096 samples.

## Truncated IPv6 under MPLS

A label does not name its payload, so IPv6 was accepted only if its length filled the frame. A mirror session that truncates frames records the truncated
size as the original one, and 32 of 52 packets were skipped as pseudowires. A longer packet is now accepted if both addresses are in the global or unique local
ranges, or the destination is multicast. An Ethernet frame with an intact IPv4 header still takes precedence.
