# What 400 nodes wait for

## Problem

`wide` at 1 billion packets/s had a median query of 34 s on 170 of 400 cores ([cells](cells.md#on-50-machines)). The runs below are single, each on another set of 50 machines with 8 nodes each, and
trace the phases of every fifth evaluation. This machine had a load average of 100 to 250 from other work: a run of 64 local nodes collapsed, and showed nothing.

| Run | Commit, and the nodes' processors | Median query | Refusals | Largest backlog | ns per packet |
|---|---|---|---|---|---|
| 1, 35 s | 538d19d2, each pinned to one | 26 s | 1,215 | 4.7 s | 224 |
| 2, 45 s | 62c4f100, each pinned to one | 21 s | 727 | 4.2 s | 237 |
| 3, 55 s | dd42aaf5, eight share a machine's eight | 0.8 s; open windows 3.0 s | 23 | 4.3 s | 212 |
| 4, 50 s | 9cc752f9, as run 3 | 0.3 s; open windows 2.2 s | 10 | 2.3 s | 194 |

No run is valid. Each acknowledged all its traffic, and its ten checked answers, up to level 18, were exact. Run 3 changed the code, the pinning and the machines together, so its gain cannot be divided among them.
Run 4 had the best machines, of which only one lost over a core, and no overloaded node. So no run has tested the final overload rule. Its p99 was 6.7 s, and 9.5 s for open windows.

## Pinned nodes did not have a core

The machines' tunnel takes about 1.2 cores, and its kernel threads run on processors 6 and 7. In run 2, a shard's scan took 13 to 20 ms on average on processors 0 to 5, 67 ms on processor 6 and 31 ms on processor 7.
Every large cut waits twice for the slowest of those 100 nodes. Run 3 has the same two workers and one event loop per node, without pinning.

## A slow machine kept its roles

In run 1, one machine lost 5 of its 8 cores to other tenants, and its round trips took 130 to 430 ms. Its eight nodes were holders in eight cells. In those cells, a load that lacked one to three feeds
waited 10 to 25 s for scans; in the other eight, 99% of the loads of 64 feeds took under 40 ms. Only one of the eight nodes was marked overloaded. The detector then paused until no node rebuilt,
and the rebuilds waited for the other seven.

Run 2 showed the same gate twice more. The load controller chose 13 slow nodes at second 10, and their move waited 42 s for the end of all rebuilds. That plan also suspended the rule for congested links.
About a fifth of the nodes were rebuilding at any time, so "some node rebuilds" says nothing in a large cluster.

| Option | Outcome |
|---|---|
| A cooldown per cell | Not built. A feed that is too fast for any leader would move between cells without a limit. |
| Protect only the successors, until no node rebuilds | Run 2. The set was never cleared: a successor whose jobs waited 8 s kept its roles. |
| Protect only the successors, for 15 s | Run 3. In the load controller's simulation of 400 nodes, overloads then followed each other, the controller got no samples, and 52 moves did not settle. |
| The same, until the cooldown has doubled three times | One node still oscillated in that simulation. |
| **Late nodes wait for the cooldown, but not for the rebuilds of others. Congested links wait for neither.** | Chosen, while at most one node in 16 has failed. Successors keep the old rule for 15 s. Moves and the load controller ignore rebuilds too. |

A node whose capacity had been halved stayed a holder, because the test was `>= 50`. Owners now wait 6 s instead of 1.5 s before they rebuild a window that their holder is still reloading. A slow node is no relay of an exchange, as it was none of a scan. None of the three was measured alone, and the last came after run 4.

## A move between cells

In run 3, the load controller moved ten tiles of one node at second 13, to the least busy nodes of any cell. Parts and holders' layers have the tiles of a cell, so the older ones then lacked some. The share of
partial-window loads that needed further steps rose from 0.7% to 30%, and was still 9% after second 40. A merged cut below level 20 waits for 384 such loads: its shards' 90th percentile rose from 221 to 552 ms.
Tiles now move within their cell while that has about its share. An added node still takes tiles from all cells.
In run 4, that share was 1.0% both before and after a move of four tiles.

## Work that grew with the cluster

| Cause | Change | Its own effect |
|---|---|---|
| The publisher's node relayed each query for 64 tails as 64 calls: one per open query, and one per node and retention check. That is about 14,000 calls/s on one core, by calculation. | One batch per 1.5 ms and leader; a retention check per 10 ms and node | `log.leader` fell from 517,000 calls in run 1 to 209,000 in the longer run 2. An open query waits up to 96 ms longer. |
| A top 10 of 64 feeds samples 2,560 links per shard, so it misses some of the 64 equally large sources. | Cuts of over 24 feeds rank 100 | Full exchanges fell from 328 to 25, and `evaluate.fetch` from 1.8 million calls to 487,000. |
| For each rollup, every owner fetched both ends of every feed's range: 51,200 scans. | The holders of a row rank its feeds | No scan for a row whose holders are available. A feed's ranking has 16 shards instead of 400. Not timed. |
| All open cuts had one coordinator, so one row of relays collected the tails of all of them. | With all rows in use, eight coordinators | Not measured alone |
| The layer store listed and sorted all its layers twice a second. | A trim waits until the store has grown | `append_candidates` fell from 1.2% to 0.24% of a machine. |

`evaluate_benchmark`, CPU milliseconds for all shards, one run each; * marks a full exchange:

| Cut | Shards | Top 10 | Top 100 |
|---|---|---|---|
| 64 feeds, level 20 | 400 | 334* | 446 |
| 64 feeds, level 23 | 400 | 1,371* | 839 |
| 64 feeds, level 19 | 16 | 108* | 65 |
| 64 feeds, level 20 | 28 | 240* | 121 |
| 64 feeds, level 22 | 28 | 205 | 309 |
| 16 feeds, level 22 | 6 | 43 | 67 |

So a top 100 costs half as much again where a top 10 happens to have tight bounds. It never needed a full exchange, whose thousands of calls this benchmark omits.

## Wrong guesses

- The evaluation throttle: a lease took 13 to 57 ms on average.
- Full exchanges of the scan feed: they were those of every merged top 10.
- Connections: a node had about 165, and none was marked down during traffic. Run 3 marked one down for 0.7 s while the cluster formed, but not the publisher.
- A simulation of 36 nodes with 300 analysts took ten minutes for 4 s, so a unit test counts the publisher's calls.

## The load controller's test

`PlacementOfABusyClusterSettles` did not regress with cells. Of the 400-node seeds 0, 20, ..., 140, two settle with cells (40 and 120) and two without (0 and 140). In seed 0, one feed takes 87% of a node,
so its leader is overloaded every 160 s, and each time the controller relieves and raises others. That is the known issue, and it is not fixed.

With 64 nodes, seed 4 of `CallsPerNodeAreBoundedDuringFaults` sent one node 377 `cluster.probe` calls in a second, against the limit of 150. Its answers were exact. I did not find the cause, or run that seed on older code.

## What stands in the way

The first 13 s of run 3 had no move and no overloaded node. Its servers used about 5.1 of 8 cores over the whole run, of which the nodes' event loops took 1.9 and their workers 1.6.

| Measurement | Consequence |
|---|---|
| Of 400 shards, the median scan took 2 to 40 ms and the slowest 20 to 570 ms. No node was last in over 2% of the scatters. Threads waited for a processor for 4.7 s per second and machine. | A pass takes the longest of 400 scheduling delays. A large cut has two passes, typically 0.4 and 0.27 s, and an open one first reads its tails. Hedges cannot help: a standby lacks small windows, and gets them from the cell's holders, which include the late node. |
| An open query waits for the previous evaluation of its level, and then for its own. | In the first 24 s of run 4, an open cut took 0.45 + 0.23 s, and the slowest queries 2.5 to 3 s. This class alone makes a run invalid. |
| A node receives 960 windows per second, of 400 links each, and deliveries are a third of all calls. The event loop's profile has no function above 6%. | Only fewer messages would lower its cost. Delivering level 22 would divide the windows by four, but make the tails of open cuts four times as long. Not built. |
| The publisher's loop is 56% busy, and 66% in run 4, against about 30% for the busiest loop of an average machine. It is also an owner and a holder. | At 2 billion packets/s it is the first to saturate. It should have no tiles in a large cluster. Not built. |
| Each set had one to five machines that lost 1.5 to 5 cores. Relieving their nodes takes 6 s or more. From second 29 to 41 of run 4, scans took over twice as long. | A valid run allows about 1 s of slow queries. |
