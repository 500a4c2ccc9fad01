# Bounded recovery

All runs are from one shared virtual machine, on 8 or 16 exclusive cores, with TLS and one run per row unless stated. Other developers'
changes landed between the rows, so only rows of one table that name the same build isolate one change.

## Problem

392 nodes on 28 machines collapsed at 600 million packets/s: 400 mark-downs of live nodes, 11,913 rebuilds, 28 million `part.locate`
calls and 9.9 million probes. Too few cores may cost throughput, but the reactions to trouble must not grow with it.

## Reproducing it

| Release 0.3.0 with that day's fixes, `reference` for 25 s | Outcome |
|---|---|
| 400 nodes, 16 cores, 64 feeds, 60 million/s | 24 million/s and no mark-down. No frame was large enough to be split. |
| 400 nodes, 16 cores, 16 `scan` and `churn` feeds, 100 million/s | **Collapse:** 339 million packets in 143 s, 318,000 sockets, 28 placement versions, and 1.6 million pings among 4.3 million calls |
| 100 nodes, 8 cores, 16 feeds, 120 million/s | 25 million/s, and queries still late 45 s after the traffic. Event loops took 57% of the CPU time and workers 22%. |

Two guesses from the counters were wrong. `log.replica.bulk` is not takeover copies, which use `log.replica.replication`: the first run
moved 3.7 GB with it and had no takeover. It is reads of the log. And a heartbeat's bytes need not be placements: each probe makes a witness send 9 KiB of
padding, which the target echoes.

A call costs about 0.25 ms of CPU time in these runs, whatever its size. Every mechanism below removes calls or connections.

## Part lookup

Every reader that missed a part asked all nodes.

| Option | Outcome |
|---|---|
| Record relocations in etcd or in the manifest | Not built: a lost node relocates millions of parts, and the releases recorded none. |
| The auditor keeps an index | Not built: it is unbounded, and empty after a takeover. |
| Try the nodes that repair prefers | Kept. Repair always ranked targets by a rendezvous hash, so this also finds the releases' parts. In a test with 12 nodes, 20 relocated parts took 20 calls. |
| The feed's leader asks all nodes, only for a group that is not computable | Kept, because `data_loss` needs every node's answer. |

The first version asked the leader once per part and retry. With a paused zone after two crashes, the simulation of 36 nodes showed 652 such calls
per second on one node. With one limited round per window, a scripted version of those faults shows 8.

Reconstruction around a late holder reads eight times the bytes, so it takes a token of the retry budget. In an overloaded cluster of 48 nodes,
2,757 were started and only 241 finished first; the budget refused 44,118 further attempts.

## Liveness

The aim was to leave the detection of a real failure unchanged, so every extension needs evidence that a failure cannot produce.

| Option | Outcome |
|---|---|
| Any response resets the silence | Not built: a path that drops large packets still answers small calls. Responses slow the silence fourfold instead. |
| The timeout follows the slowest recent answer | Not built: one pause would delay the detection of the next. It follows the third slowest of 32. |
| A fixed rate of mark-downs | Not built: a partition of 400 nodes would take minutes, and the minority's own timeouts would expire first. |
| Mark-downs that the same process refutes within 5 s double all timeouts | Kept. In the simulation, ten pauses of 0.9 s cause three mark-downs. |
| A budget of 256 probes | Failed the test of mass failures. With 1,024, two of 5,000 seeds still need over 15 s, both with one survivor among 31 nodes. |

The budget exposed an older bug. A node decided that it could not send from the age of its last answer, which constant probing had kept small. One heartbeat from a new
predecessor then made it mark itself down. It now needs a second of unanswered incoming heartbeats.

Polls of etcd had a fixed timeout of 1 s. In an overloaded cluster of 48 nodes, 16 nodes lost their feeds because they "could not reach etcd". The timeout now follows the
polls that succeed late. Its gain was not measured alone.

A burst of 1,024 probes is harmless on open connections. With 400 nodes, one run sent 515,000 probes to random witnesses, reached 455,000 sockets, and acknowledged nothing for 65 s. Each
probe can cost two TLS handshakes on the control loop, which presumably made further heartbeats late. Large samples now repeat, and a probe costs up to 16 tokens while the timeouts are extended.

## Placement deltas

A delta is a Zstandard frame whose prefix is the previous serialized placement. A structural delta was not built, because two fields were added to the placement within the same
hour, and each would have needed its own code. The unit test finds the delta of one failure among 400 nodes under a fiftieth of the placement.

## Evaluations at the edge

With the above, 48 nodes still collapsed under `overload`: 5 million packets/s of 10 offered, and no recovery within 100 s. About 60 evaluations ran at once, each with calls to all owners. The
scheduler orders worker jobs and unsent messages, but handlers run in arrival order, so commits took 0.6 s and leaders withheld credit.

| Option | Outcome |
|---|---|
| An adaptive limit per coordinator | Not built: up to 72 coordinators with a limit of one are no limit. |
| Each node counts its shard sessions | Not built: all coordinators would see the same free slot at once, and small cuts have few shards. |
| Leases from the publisher's node, weighted by the delay of the loops | Kept |

`overload --nodes 48 --rate 36M --duration 48s --analysts 60` on 8 cores offers 72 million/s for 8 s and then 18, or 1,296 million packets in all:

| Variant | Acknowledged | Placement changes | Rebuilds | Shard sessions |
|---|---|---|---|---|
| No leases | 991 million after 69 s | 31 | 168 | Up to 5,454 |
| Leases, same build | 1,291 million after 57 s | 0 | 41 | Up to 1,526 |
| Leases, and parts of at least 16 KiB | All; the backlog ended at 18.6 s | 4 | 11 | Up to 595 |
| Leases, and parts of at least 32 KiB | All; the backlog ended at 24.5 s | 3 | 52 | Up to 766 |

The cost is 429 for queries that would have been late. Queries took 3 to 9 s even at 18 million/s, so this shape has no valid rate to return to.

The first version used only the coordinator's own loop. With 400 nodes the late nodes were leaders and scanners: 852 evaluations started and 153 finished, one scanner had served or queued 51,000
requests and took 1 GB with a limit of 192 MiB, and ingest stopped. Saturated nodes now report to the publisher's node, and a scanner limits its pending requests.

## The size of a part

The frames of a backlog are larger, so they crossed the limit of 4 KiB per owner, and a split frame keeps its successors split. Each then cost 60 durable writes of 6.6 kB, and
every range with both kinds of frames cost each owner a scan. The limit is now 16 KiB (`kMinMeanPartBytes`; 4 KiB until "Split a frame only into parts of 16 KiB or more").
It changes nothing up to 16 nodes. With 400 nodes, only scans are still split, so a feed's bytes pass through its leader. That was not measured on separate machines.

## Late workers

With few nodes, the workers saturate and the loops do not, so no lease is needed and evaluations still accumulate. `throttle_worker_delay` counts a node as saturated while its queries wait for
a worker. One pair of `overload --rate 16M --feeds 16 --duration 48s --analysts 30`, with 6 nodes on two cores that other jobs shared:

| `throttle_worker_delay` | Goodput, of `--rate` | Slowest query of the overload | Largest backlog | Refused evaluations |
|---|---|---|---|---|
| Off | 175% | 6.0 s | 2.3 s | 0 |
| 100 ms | 185% | 1.9 s | 1.5 s | 0 |

An earlier run without it, during which all nodes also stalled for seconds, had queries of 24 s and did not recover. It stays off: one pair is little evidence, and a few costly analysts saturate
the workers permanently, which would limit everyone else to seven evaluations. That was not measured.

## Detection is no slower

`bench/scale.py --nodes 6`, three alternating runs on two cores, in seconds until a distant node has the new placement:

| Build | Kill | Pause |
|---|---|---|
| Before | 0.05, 0.07, 0.04 | 0.60, 0.62, 0.54 |
| After | 0.06, 0.06, 0.03 | 0.56, 0.62, 0.56 |

## 400 nodes still collapse

With all of the above, and with the standbys and hedged reads of the same day, on 16 cores:

| Run | Goodput | Mark-downs | Sockets | Most frequent calls after heartbeats |
|---|---|---|---|---|
| 16 `scan` and `churn` feeds, as in the first table | 1.2 million/s, against 2.4 before | 5 in 108 s | 285,000 | 530,000 pings, 295,000 `tile.scan`, 115,000 `tile.push` |
| `overload --rate 16M --analysts 60` | 3.9 million/s | 1 in 94 s | 284,000 | 434,000 pings, 380,000 `tile.scan`, 171,000 relayed |

Lookups and probes have left the list, and memory stays at 24 GB. But the second run had 112,000 sockets after 14 s and only 23 evaluations, so leases cannot be what is missing. The likely causes
are calls that bypass the relays and open a TLS connection for each pair of nodes: the pings of `check_peer`, which use a connection of their own class, and the scans of owners and standbys.
A bound on the rate of calls is not enough; the number of peers must be bounded.

This is a regression. The same `overload`, which has 720 million packets in 60 s, once per row:

| Build | Acknowledged | Sockets | `tile.scan` | Pings |
|---|---|---|---|---|
| Before that day's work | All, with a backlog of at most 2.1 s. Queries were timely 36 s after its end. | 78,000 | 194,000 | Under 23,000 |
| With it | 365 million after 94 s | 284,000 | 380,000 | 434,000 |
| With it, and `standby_level=0` | 639 million after 96 s | 385,000 | 910,000 | 725,000 |
| A later build in which `check_peer` sends no ping above 48 nodes | All, with a backlog of up to 15 s and no mark-down | 193,000 | 298,000 | Under 34,000 |

So the pings are one cause, and not the only one. The last change is the default, on that one run. Its cost was not measured: without pings, a large cluster does not suspect a paused node before it is late or marked down.

## Takeover copies

A member needs only the tail, but any other node needs the whole segment. Copying only a tail to such a node needs a segment that begins in the middle of another, with a new rule for
recovery from disks, and was not built. Segments of two members, the usual cause, now end early enough that those of all logs fit into half of the disk reserve.

## What this says about cells

- Messages are the cost, not bytes or kernels. In the profile of 100 nodes, no function of the product exceeded 1.2%.
- With 48 nodes and 64 feeds, `tile.scan` was the most frequent call even without faults: an open or small merged cut costs feeds times owners calls, and the nodes decoded three to five times the ingested
  packets. A cell must read a tail once, for all its owners.
- A cut with any split range goes to every owner, however small it is. With two stages, a single feed touches at most 32 nodes, which forwarding does not give.
- One kind of frame per feed matters more than which kind. A constant number of parts removes the threshold's dependence on the cluster's size.
- Connections still grow with the square of the nodes: 121,000 with 400 nodes, and about 220 per node with 48. Scans, part reads, pings and probes are direct. They should stay within a cell or follow one route between cells,
  and witnesses should be nodes that already have connections to both ends.
- Hedging budgets begin full in every process, so their burst grows with the cluster: 400 nodes sent 9,400 hedged shards beside 83,000 scans.
