# Samples: omit with a proof, state a suspicion

## Problem

Two passes had inferred each sFlow source's aggregate from its traffic, and took one sender address for one IPFIX device. Testers found five inputs that 0.4.0 had counted right and these did not.
Other cases counted twice without a mark. This replaces the sections on aggregates, the snapshot version and linked switches of [exporter-restarts-and-directions.md](exporter-restarts-and-directions.md).

## Rule

`DirectionFilter::check_sample` gives each sample a verdict: repeated, uncertain, both or neither. An uncertain one is one unknown loss per 1,024 samples or minute.

| A sample is omitted if | Why that suffices |
|---|---|
| It is egress, and its input port samples ingress (as in 0.4.0) | That sampler sees all packets of the port. |
| It has no direction, its input or output is a data source in that direction, and one flow has been in both kinds | The same. The flow excludes an ingress sample that only looks like egress, because it leaves through its own port. |
| Another source has reported the same packet with the same interfaces | Only that packet is omitted, and the period is stated. |
| It is IPFIX egress of another domain, or has no `egressInterface`, and a link has had both directions at those ports | One device, or two in series. |

`SourceInterfaces` is deleted. The cost: both directions between aggregates at 1:N count twice again, as in 0.4.0, but every period says so.
I considered keeping the inference behind the proof of one shared packet. That packet shows the sides of two sources only for aggregates; with VLAN interfaces, a trunk port is on both sides.

## Undecidable cases

Each row has two set-ups with the same datagrams. The sequence numbers and sample pools agree too, since each sampler sees as many packets in both.

| Set-up with count C | Set-up with count C/2 | Stated |
|---|---|---|
| Members 1 and 2 of aggregate A sample ingress, and a neighbor sprays flows over them | Member 1 of A samples ingress, and member 2 of B egress | When a flow alternates |
| The same without spraying, with single-packet flows | The same, until both draw one packet | From that packet on. The first is the commonest ordinary device, so not before. |
| A one-armed router, the source 0, or IPFIX without `flowDirection` samples ingress | It samples both directions of half as many packets | From the first repeated packet |
| Two routers behind a relay, with ingress and egress of port 1 | Two line cards of one router | Until a link shows the second |
| A probe states its interface in both directions | A router's packets leave through their input port | From the first link in both directions |
| A device's own packets leave through a forwarding port | They entered at a sampled port, and its sampler drew others | 8 samples of one unseen address, or 96 of any |
| Two unconnected switches | Two linked ones, until both draw one packet | When the second appears |
| An IPFIX exporter restarts with another rate, and passes its former number unobserved | It does not restart (the count differs by the rates) | When its next options record differs |
| A sender that announced 536 sends 2,920 bytes as two segments | As six | When another packet contradicts the first |

Tunnels alternate on ordinary aggregates, so they are no evidence on a path where four times as many flows keep their source. A device that samples only a few members of both aggregates could hide there until a packet repeats.
A packet without an IP id that one sampler reports twice is no evidence either, unless its TTL differs or it leaves through its input port: floods and keepalives repeat.

## Linked switches

| Option | Result |
|---|---|
| Refuse two agents without the option | Refuses ordinary use. |
| Refuse one MAC address pair at two agents | Also true of a multi-chassis aggregate, which 0.4.0 counted right. |
| One unknown loss for each new agent | Each loss is a commit with a snapshot: the unit test with 12,000 agents did not end within 7 minutes. |
| One for the agents of a minute | Chosen. The feed has both counts until the refusal, and says so. |
| That, and a socket delays its samples in memory for up to 10 s | Built and deleted. The tester's script left 0 packets in the feed, instead of 14.5 million for 7.3 million. But with another seed its samplers share no packet in 61% of the runs (e^(-2000/4096)), and the delay lost spooled samples ([bug](bugs/bug-sflow-delay-loses-samples.md)). |

## Snapshot

A feature version cannot protect a collector of 0.4.0, which may connect at version 5 too, and which refused snapshot version 3. The snapshot is now a base of version 2 and an extension, in two fields of one ledger value.
0.4.0 reads the base, and drops the extension when it writes. Uncompressed, the extension made 6,000 exporters exceed 1 MiB, so it is compressed. A feed then kept 8,000 but not 9,000 IPFIX exporters, against 10,000 before, so beyond 1,024 it omits the ports while no device has a second direction. Held IPFIX records whose scope needs it are a count in the base, which 0.4.0 states as a loss.

## Model

`DeviceModelTest` draws ports, aggregates, VLAN interfaces, subinterfaces, directions by port, spraying, tunnels, returned and own packets, line cards and relays, with independent samplers at 1:1 and 1:4.
Its first 8,000 seeds had 45 silent undercounts, all of an agent that omits input ports and samples only some: a matched sample had reset the count of unmatched ones. All 8,000 pass now; CI runs 320.
Its runs are much longer than N samples, so it does not cover the time before the first repeated packet.

## Cost

CPU seconds of `analyze` for a million ingress samples of 5,000 flows, three alternating runs each, on a loaded machine:

| Input | 0.4.0 | Before | Now |
|---|---|---|---|
| sFlow of ports | 0.20 to 0.30 | 0.20 to 0.22 | 0.22 to 0.26 |
| sFlow of aggregates | 0.19 to 0.31 | 0.38 to 0.57 | 0.49 to 0.76 |
| IPFIX with `flowDirection` | 0.14 to 0.19 | 0.19 to 0.28 | 0.19 to 0.24 |
| IPFIX without | 0.15 to 0.24 | 0.16 to 0.22 | 0.39 to 0.46 |

## A changed template after a pause

An unknown loss for a template that changes after a pause with missing records marked the reviewer's restart, in which 31 packets counted for 21.
But it was a false loss in three cases of `test_counts_and_losses_match_the_model`, whose exporters lose messages and change templates without a restart. It was not kept.
