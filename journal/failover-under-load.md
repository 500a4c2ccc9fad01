# Failover near saturation

## Problem

With 6 nodes, 8 feeds and 300 analysts on 8 cores that were 75 to 80% busy, a kill and a restart made queries take 10 to 23 s, with up to 197 refusals.
28 separate machines collapsed without any fault. Per-second counters showed the same loop in both: late nodes were hedged, the hedges made nodes late.

Unless stated, runs are single, without the oracle, on exclusive cores of a virtual machine whose speed varied by a third. Other changes lowered the CPU time
per packet meanwhile, so **no pair of runs below isolates one change**; the counts of hedges and scans say more than the latencies.

## Where the time went

| Suspect | Finding |
|---|---|
| Hedged coordinators | 30 to 70 per second, against 65 evaluations. A saturated peer answers a ping after 100 ms, and the hedge evaluates the cut again. |
| Hedged shards | 15 to 24 per second. One costs a scan per feed and standby: 640 calls with 64 feeds, for one token that a win returned. |
| Earlier windows below level 25 | The largest legitimate cost: standbys lack them, so queries reconstruct the lost node's last 20 s within a few seconds. |
| First touch of memory | 18 to 21% of all CPU time, against 9% before the fault: refilled standbys, scans and waiting evaluations |
| Repair during a drain | Event loops rose from 19 to 35% of the CPU time, and they preempt the workers. |
| The rebuild itself | Ended within 0.5 to 0.9 s, even in the runs that collapsed |
| Takeover copies, waits for deliveries or merges | Not visible. Takeovers took 0.02 to 0.28 s, and 99.9% of the time of slow acquisitions was loading. |

## Changes

| Change | Evidence |
|---|---|
| A saturated process hedges only failed peers. A silence from which a peer recovers raises the limits for all peers. | 80M/s, kill and restart: 20 hedges instead of 731, and 1.5 s instead of 10.5 s, but on a quieter host |
| A hedge waits 2 ms and pays 1/16 token per scan. Substitutes no longer avoid the replaced node. | 28 nodes and 64 feeds on 8 cores, kill and pause: 3 hedges, and recovery in 4 s. With batched part reads too, separate machines no longer stayed collapsed. |
| Small or wide cuts below level 25 go to one substitute. | By calculation, 64 scans instead of 640. Not measured alone. |
| An overloaded node keeps evaluating its earlier windows below level 25. | On separate machines, two such nodes had caused 450 million scanned packets per second for 10 s. |
| Planned copies are background work for 5 s, standbys refill 3 s after a failure, and repair slows down on a saturated node. | Not measured alone |
| Slow feeds are pushed after 4 s instead of 10 s. | A failover of whole frames decoded every unpushed packet about three times. Not measured alone. |
| A starting node does not listen. | 7 to 14 refusals per restart became none. |

A worker pool is saturated if its threads are 85% busy, or its jobs wait 1.5 times as long as they run. The second rule is for shared machines, where nothing
queues in the pool and its priorities have no effect. Background work then gets one thread. Threads with a lower kernel priority were not built: one that is preempted can hold an allocator's lock for hundreds of milliseconds.

My first price exempted cuts of whole level-25 windows, because standbys hold those. A late owner is also late with its pushes. After the first move on separate machines, 74 hedges per second passed the budget. My guess is that those were such cuts, so every range now counts.

The cost is that hedges hide a slow node less. With one of six nodes at 0.3 cores, the slowest query took 2.0 s, against 1.9 s before. The detector removed that node after 11 s instead of 2 s, because hedges kept queries under 1 s until a level-26 seal.

With that node at 0.15 cores, beside other work, the detector took about 3 s. Letting it keep its earlier windows changed the slowest query from 3.5 to 2.8 s, and the end of queries over 1 s from 13 to 4 s,
in one pair at 42M/s. In a pair at 55M/s that other work saturated, both builds had responses of over 5 s and hundreds of refusals. The `slow-node` scenario itself was not run.

## The paused publisher was no chain of timeouts

The benchmark's analyst waits 0.75 s for its query and 0.75 s for `/healthz` before it tries another node, so every pause costs its analysts 1.5 s, whichever node it hits. A trace of the other analysts showed 0.7 to 0.8 s:
0.55 to 0.63 s until the mark-down, and 0.02 to 0.19 s for the takeover. The benchmark is unchanged, and now also reports `max_response_ms`.

The real clients were worse: 3 s for the commands and 45 s for Python. They now leave after 0.5 and 0.75 s.

## What did not help, or stays

| Option | Outcome |
|---|---|
| `standby_level=22`, two alternating pairs of `failover` at 64M/s | A third of the scans, and no faster: 0.44 and 0.63 s after the kill against 0.50 and 0.32 s; 1.2 and 1.8 s in the pause against 1.6 and 1.7 s |
| Deleting the deferral of background evaluations | Level 27 on nodes of 256 MiB took 4.4 and 16.4 s without it, and 4.0 s with it. The slow run was refused memory, which worker priorities do not protect. Five nodes on one core took 2.8 and 4.6 s, against 2.5 s. It stays, with its tracker. |
| Deleting the routing to former owners, or the detector's cooldowns | Not tried again: [standby-layers](standby-layers.md) and [hedged-shards](hedged-shards.md) measured both, and a slow node now depends on them more. |
| No planned move after a second failure, by a tolerance of 20% | Dropped: a test requires shares within 10%. |
| A takeover that copies only the tail to a new node | Not built. It needs the loss of two members of a segment, and a new rule for recovery from disks ([bounded-recovery](bounded-recovery.md)). |

## Results

No query was refused in the runs of these two tables.

| 32 cores, three runs | Slowest query, s | Without the analyst's timeout | Longest acknowledgement gap, s |
|---|---|---|---|
| `failover --rate 200M --duration 60s`: kill | 0.49, 0.37, 0.50 | | |
| Restart | 1.03, 0.38, 0.38 | | |
| Paused publisher | 1.64, 1.63, 1.59 | 1.52, 1.49, 0.81 | 0.76, 1.01, 0.72 |
| `zone-loss --rate 160M --duration 30s` | 0.51, 0.49, 0.65 | | 0.29, 0.29, 0.33 |

| 8 cores, one run each | Busy before | Slowest query, s | Longest gap, s |
|---|---|---|---|
| `rolling-restart`, 4 feeds, 75 analysts, 50M/s; valid, with the oracle | 38% | 0.91 | 0.34 |
| `resize`, the same load | 44% | 0.42 | 0.28 |
| `failover`, 4 feeds, 75 analysts, 100M/s: kill, restart, pause | 52% | 0.71, 0.29, 1.51 (0.99) | 0.40 |
| `failover`, 8 feeds, 300 analysts, 85M/s | 63% | 1.32, 1.01, 2.16 (1.26) | 1.18 |
| `two-node-loss`, 16 feeds, 75 analysts, 40M/s | 59% | 1.23 | 0.44 |
| `zone-loss`, 8 feeds, 150 analysts, 60M/s; no query over 1 s after 5.5 s | 73% | 4.2 | 1.02 |

Before planned copies and repair yielded, `resize` with 8 feeds and 300 analysts at 45M/s had queries of 3.9 and 14.6 s while it shrank. That load was not repeated.

The slowest queries are nearly always `index=open`: they wait for the previous evaluation of their level, and then for their own, whose differential state the move has invalidated.
