# Log members: any two of seven nodes

## Problem

A segment had three members, of which two committed. With 64 feeds on ten nodes, any two nodes are members of some open segment, so
their loss stopped those feeds until both returned (55 s in a tester's run), and with them every merged query.

## What matters is the write quorum

The plan was five members with a quorum of three. Writing down the fence rule showed that the member count is not what buys the
tolerance. A takeover needs one member of every write quorum, that is n - q + 1 of n, so it outlasts q - 1 failures for *any* n >= q.
Raft needs 2q - 1 members because the survivors must also commit. Here they need not: a roll replaces the group, as in BookKeeper.
Further members only hide slow followers.

So `OpenSegment` stores its quorum, and every rule reads it there. A change of the node count, of the zones or of the setting is
just a roll, and needs no joint quorum. A head of format 1 has min(2, members). One rule covers zones for both quorums: at most q - 1 members
per zone. A commit then spans two zones, and the fence survives one.

## Measurements

`bench reference --nodes 10 --analysts 0 --checks 0 --duration 12s`, all on two shared cores, three alternating runs. "2 of 3" is the
product at the start of the session, with three etcd members; the others are one build with `log_members` set, and five.

Whole frames (`--feeds 16 --rate 8M`):

| Quorum | Nodes, ns per packet | etcd, ns | Disk bytes per packet | Network bytes | Frame latency p50, ms | p99 |
|---|---|---|---|---|---|---|
| 2 of 3 | 95, 100, 109 | 28, 32, 36 | 3.45 | 5.8 to 6.1 | 30, 34, 41 | 98, 164, 362 |
| 3 of 3 | 107, 102, 100 | 48, 44, 41 | 3.44 | 5.9 to 6.2 | 38, 31, 32 | 210, 168, 119 |
| **3 of 4** | 108, 103, 109 | 47, 40, 48 | 4.59 | 7.0 to 7.2 | 43, 33, 35 | 167, 98, 160 |
| 3 of 5 | 109, 96, 105 | 46, 40, 45 | 5.74 | 8.0 to 8.3 | 39, 31, 38 | 164, 112, 148 |

Manifests (`--feeds 2 --rate 16M`):

| Quorum | Nodes, ns per packet | etcd, ns | Disk bytes per packet | Network bytes | Frame latency p50, ms | p99 |
|---|---|---|---|---|---|---|
| 2 of 3 | 53, 49, 48 | 16, 12, 13 | 1.33 | 1.39 | 43, 28, 31 | 150, 168, 217 |
| 3 of 3 | 50, 53, 53 | 22, 22, 24 | 1.32 | 1.38 | 43, 39, 43 | 194, 277, 285 |
| **3 of 4** | 50, 49, 49 | 20, 20, 20 | 1.33 | 1.39 | 34, 31, 33 | 258, 230, 174 |
| 3 of 5 | 49, 51, 46 | 20, 22, 20 | 1.34 | 1.38 | 33, 37, 34 | 242, 243, 174 |

Each member costs a whole frame 1.15 bytes per packet on disk and 1.05 on the network, and a manifest nothing measurable. The nodes' CPU
time stays within the noise. etcd's two further members cost 0.1 cores. All nodes share one disk here, so these runs understate what a spare member
does for the latency.

## Decision

| Option | Outcome |
|---|---|
| 3 of 3 | No further bytes, but a paused follower stops the log until it is marked down, and one follower's loss needs etcd. `log_members=3`. |
| **3 of 4** | Hides one follower, as before. The loss of two followers needs a roll, which takes no longer than the takeovers that the same loss causes in other logs. |
| 3 of 5 | Also hides two followers, which does not shorten the longest gap for that reason. A quarter more bytes. `log_members=5`. |
| All members keep the closed segment | Not built: three copies in three zones already outlast two nodes or a zone, and retention would need a third more disk. Repair deletes the surplus with the code that it had, for one more etcd write per segment. |

With three zones, one has two members. It is the leader's: that loss needs a takeover anyway, and any other then leaves a quorum.

## Takeover

- The adopted tail is stored on three nodes, so that a move for balance does not weaken the promise. If only two members work, two copies
  in two zones suffice. A third would be a copy of the whole segment, at the moment when many logs need one.
- After a restart of all nodes, the fence needed every member, and four are less likely to be back than three. With a quorum of three, one silent member and one
  rolled-back disk still leave a copy of each record, so one answer may be missing. That applies only after the fence's timeout, because it does not
  cover the rollback of a zone with two members.

## Simulation

`ClusterShape::kLarge` has 7 to 15 nodes, no or three to five zones, and three to five members. Its runs end with the failure of a zone or two nodes. Further incidents erase
two disks while the leader changes, drain and restore nodes across the limit of seven under faults, and assign zones one node at a time before one is erased.

It found one fault, in 3 of the first 8,000 seeds: the leader crashes, and the member with the longest, uncommitted tail answers the fence from memory but its disk is stalled.
Every takeover adopted that tail and could not read it. With a quorum of two that was a second fault, outside the promise. The takeover now fences again without
that member. Adopting the k-th longest copy would avoid the read's timeout of 10 s, but needs more answers than the fence does; it was not built.

With that fix, 30,000 further seeds of the main run and of the two erased disks passed, as did 8,000 of each other incident, and 5,000 of the part simulation with zones.
As a check of the checker, a takeover that stores only two copies loses records in 4 of 1,500 seeds, which are now pinned.

## Finds of an independent tester (a model)

Three sequences lost acknowledged data with two empty disks of seven nodes.

- **The takeover's two copies were wrong.** The leader and a follower lose power with a batch in flight. The two other members have it, the takeover
  adopts it, and the retry is acknowledged with two copies. "The cluster has had its two failures" confused crashes with lost disks. A tail beyond `commit_end` now needs
  the segment's quorum while that is the current one. That supersedes the first item under Takeover. The cost, not measured, is a copy of the whole segment for each
  such log after two members fail, and `commit_end` lags, so that is most active ones. Two copies still suffice if no third node accepts one, or if the tail is committed.
- **Audit records waited for two copies.** They now wait for the full write quorum, with its zone limit, if the candidates can reach it.
  Still open: with two empty disks and the third holder down, a listing lacks the record and names only one unreachable node. A node does not know
  that its audit file was lost, so only the documented completeness rule changed.
- **With five of seven nodes down, two acknowledge.** That fallback is deliberate, and the fault model now states it.

The completeness rule of an audit listing was first narrowed to match the code. That was undone: the case is a known issue with an expected failure.
