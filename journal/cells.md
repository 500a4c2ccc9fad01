# Cells

Unless stated, runs are single, without the oracle, on 8 exclusive cores of a virtual machine that seven other developers kept saturated. Repeats differ by tens of percent once a
cluster is near saturation, so only call counts and large differences are evidence.

## Problem

Work per frame and per query grew with the number of owners ([bounded-recovery](bounded-recovery.md)). With 400 nodes a frame was either 500 tiny writes or went whole through its leader,
every cut with a split range went to every owner, and an overload opened 193,000 sockets. A call costs 0.25 to 0.5 ms of CPU time in such a cluster, whatever its size.

## What a cell is

| Option | Outcome |
|---|---|
| Fixed ranges of tiles | Rejected on paper: an owner at a boundary is in two cells, and its layers would be filtered for every query. |
| Node id, or rank, modulo the cell count | Rejected on paper: ids often correlate with zones, and with ranks one added node changes every cell, so that no stored part matches one. |
| **A stored slot per node** | The cell is the slot modulo a power of two, and the row the quotient. Slots are assigned so that both spread over the zones. Doubling divides each cell in two. |

There are about √N cells, not 32: 16 parts of 16 KiB are exactly the smallest frame that is split, so up to 682 nodes the kind of a frame does not depend on the cluster's size.
Standbys are in the owner's cell. The first test of that failed with 400 nodes: a promoted standby had 13 tiles for a share of 10.3, and the balancer moved them out of the cell. Its tolerance
now allows for a promotion.

## Forwarding or two stages

In both, the feed's holder in a cell stores the parts, assembles each level-20 window and divides it among the owners. Forwarding each fragment would be simpler, but a feed of 1.5 million
packets/s has four per window, with 50% more links in all. `cell_stage_count` selects what else the holder does:

1. **Forwarding.** It keeps nothing. Cuts below level 20 and small single-feed cuts are decoded from its parts.
2. **Two stages.** It also cascades the windows, as a cache, and evaluates larger cuts from them.

The plan's second stage, which receives only merged layers and replaces the standbys, was not built: owners, the catalog and rebuilds all assume level-20 windows. So two stages merge twice.

`reference` with 16 feeds at 24 million packets/s for 20 s, and `memory_limit=1GiB`:

| Nodes, cores, analysts | Design | ns per packet | `evaluate.scan` calls | Worst p99 of a query class |
|---|---|---|---|---|
| 12, 8, 100 | No cells | 154 | 7,044 | 0.20 s |
| 48, 8, 100 | Forwarding | 202 | 9,824 | 0.40 s |
| | **Two stages** | 208 | 3,561 | 0.33 s |
| 12, 16, 75 | No cells | 104 | 6,972 | 0.03 s |
| 96, 16, 75 | Forwarding | 245 | 13,604 | 0.21 s |
| | **Two stages** | 200 | 4,660 | 0.05 s |
| 192, 16, 75 | Forwarding | 395 | 26,069 | 0.69 s |
| | **Two stages** | 298 | 9,744 | 0.27 s |
| 400, 16, 75, with 512 MiB | Two stages, saturated; 40 checked answers were exact | 644 | 27,214 | Refusals |

The rows with 16 cores are from a later build and a quieter hour. Two stages are the default: equal at 48 nodes, and 18 to 25% cheaper beyond. Forwarding saves the holders' memory and merges.
With 96 or 192 nodes on 8 cores, the same load saturated the processors and built a backlog.

The aim was at most 1.3 times the cost of 12 nodes with 48 and 192, and 1.6 with 400, for 64 feeds at 96 million packets/s. That run needs 32 cores and was not made. At a quarter of its rate, the ratios
are 1.35, 2.9 and 6.2. Each further node costs about 25 ms of CPU time per second, of which an idle node takes 10 (16 heartbeats per second, and timers). etcd adds 0.5 cores at any size from 48 nodes.

In the simulation, a node receives 87 calls per second with 36 nodes and 66 with 100. The test's limit on that mean fell from 350 to 175.

## Rows follow the load

With a feed per row, every merged cut needs every node in either design, and each level-20 window takes a call per owner. With all feeds on one row, the holders are a cluster of 16 nodes, and
one call per owner carries the windows of all feeds. So the publisher chooses the rows from the committed bytes.

The first version chose any number of rows. On separate machines it chose 5 of 25 three seconds into a cold start, from a rate that the start had throttled. Two rows already lose most of the gain, so it
now chooses one row or all. An idle cluster uses all, which costs a shared machine a few seconds of backlog at the start.

A node has no parts of most feeds, so it no longer knows from its own disk which ranges are split. Holders state the row with each window.

## What went wrong

| Symptom | Cause | Change |
|---|---|---|
| 192 nodes had 96,000 sockets before the first query, and 400 acknowledged nothing for 6 s | Every new disk asked every node about its audit records, and every leader audited its parts on every node | One node asks, and part audits take the route of the windows: 38,000 sockets. Not separated. |
| 48 nodes collapsed at a rate that they had carried before | A wrapper of the layer source, merged in the same minute, did not pass on the rows, so every cut went to every owner | 48 scan calls per evaluation fell to 6. I first blamed the machine's load. The system test now counts the holders' reads. |
| `overload` with 400 nodes: 2.9 million calls, 879 rebuilds, and the log read 20 bytes per packet | The backlog made the frames of slow feeds large enough to split. That started the audits, and each cell decoded the whole frames of the mixed windows. Each late window made 25 owners rebuild. | Slow feeds stay whole, a scanner shares whole frames, the holder reads a late window once, and standbys check every 3 s: 1.5 million calls and 89 rebuilds. Not separated. |

## Overload

`overload --nodes 400 --rate 16M --duration 60s --analysts 60` has 720 million packets in slow feeds, on 16 cores:

| Build | Acknowledged | Largest backlog | Live nodes marked down | Sockets |
|---|---|---|---|---|
| Relay groups, before standbys ([bounded-recovery](bounded-recovery.md)) | All | 2.1 s | | 78,000 |
| Relay groups, with standbys and hedges | All | 15 s | 0 | 193,000 |
| Cells, first version | 609 million | Never ended | 0 | |
| With the changes above, while the test suite ran on the same cores | 714 million | Never ended | 2 | |
| The same with fewer probes, on a quieter machine | All, at 76% of the rate during the backlog | 6.0 s | 0 | 228,000 |

Queries did not recover in any run with cells. With 48 nodes on 8 cores (`--rate 18M --duration 48s`), all traffic was acknowledged within 1.1 s and no node was marked down or rebuilt, but queries took up to 4.5 s.

So cells do not bound the open connections. My guesses, not counted separately: no idle connection is ever closed; a pair of neighbours has one per traffic class; the relays of all 16 wide coordinators scan
the tails of whole frames on all 64 leaders (304,000 calls); and any node asks any leader about single windows. Fewer leader nodes would cut the last two.

## On 50 machines

`wide` at half its rate, 1 billion packets/s, on 400 nodes of one core. Both runs are invalid. All traffic was acknowledged, no node was marked down during it, and the 20 checked answers, up to level 20, were exact.

| | First, 30 s: every cut on every owner, 5 rows | Second, 40 s |
|---|---|---|
| Backlog at the cold start | 12 s | 8.5 s; then mostly under 1 s, with peaks of 3 s |
| Median merged query | 30 s | 34 s |
| ns per packet, and those of the query workers | 197, 46 | 178, 32 |
| Rebuilds; nodes marked overloaded | 1,213; 17 | 359; 6 |
| Most frequent calls | `evaluate.probe` 992,000, `evaluate.scan` 890,000, `tile.scan` 732,000 | `tile.deliver` 1.76 million, `evaluate.fetch` 1.38 million, `tile.scan` 726,000, `log.leader` 649,000 |

In the second run only about 170 of the 400 cores were busy, while one machine was saturated: some machines got two or three of their eight cores. Every large cut waits for the slowest of 400 owners, and no hedge
replaces a relay. It also had 261 full exchanges, against 18, whose cuts I did not identify. Next: find those; deliver level-22 layers instead of level-20 windows, which divides the
deliveries by four; hedge relays; and open the connections before the traffic starts.

## The load controller

`PlacementOfABusyClusterSettles` failed for its seed with 400 nodes once standbys and initial tiles followed the cells: one node is relieved and later raised. Without cells that seed passes and another
fails, so I believe it is the known instability on another trajectory, but I did not count failures over many seeds. It is an expected failure now. [Later counts](four-hundred-nodes.md#the-load-controllers-test) confirm this.
