# Late nodes at the full rate

## Problem

At 2 billion packets/s, 11 of 12 runs of `898e20f` were invalid, most with query outages of 15 s or more
([data-path.md](data-path.md#the-final-runs-collapsed)). I had blamed the overload detector. It was only a trigger.

All runs below used unselected virtual machines with 8 cores per node, and lasted 35 to 70 s unless stated. Each is a single run,
and the hosts' noise differs between them, so only large differences mean anything.

## Going around a late node caused the collapse

Three runs on the same 22 nodes, with the detector off:

| Late writes and reads | Send window | Slowest query | Worst query p99 | Bytes that nodes sent, per packet |
|---|---|---|---|---|
| Repeated elsewhere after 100 and 150 ms | On | Refusals; no recovery in 30 s | Over 30 s | 0.34 |
| Awaited | On | 3.2 s | 1.5 s | 0.10 |
| Awaited | Off | 2.0 s | 0.7 s | 0.09 |

A late part was written elsewhere, then delivered to its owner over the same slow link, then read again for each small window. A node
whose own link was full saw every holder as stalled, and reconstructed each read from eight parts. The two were switched together.
The window made no difference once memory was warm (p99 0.46 and 0.43 s), and stays.

| Option | Outcome |
|---|---|
| Keep the early second write, and let the owner use its own late copy | Not built. An owner that stays late still needs backpressure, so it only adds a second of buffer, and it loads the collector's link. |
| Ask the placement while a write is late | Not built: it saves at most 0.3 s after a silent failure. |
| **Wait 750 ms, and report each node's delay in the receipts** | Chosen. It costs acknowledgement latency: a frame now waits for the slowest node. |

## First use of memory

The prefault thread took one core of eight for 30 s, and saturated the slower machines exactly when the first level-27 window sealed.
Faulting in half of the limit on idle processors at the start took the nodes from 42 to 34 ns per packet in runs of 40 to 45 s, of
which system time 17 to 8. That work is moved before the run, not removed. Blocking the start was rejected, because several nodes on
one large machine would then take minutes or exhaust it. The scan's simulated collector fell 2.1 to 2.4 s behind in the first second
of two runs, apparently for the same reason, and now touches a second of headers beforehand.

## Planned moves

| Change | Before | After |
|---|---|---|
| The donor serves copies ahead of queries (measured with the warm memory) | 6 s of copying after the move, queries of 12 s | Under 2.5 s; slowest query 0.8 to 1.3 s |
| The move waits only for open windows | 1.5 to 4.5 s until relief | 1.0 to 1.3 s; copying continues for 0.7 to 4 s |
| A node is relieved only above 70% utilization, not 35% | 5 to 7 moves in 120 s | None for utilization in the next run; 0 to 2 per final run |

The nodes that the old rule relieved were 35 to 65% busy, with queries waiting under 0.15 s. The controller's simulation keeps 35%:
at a mean of 60% its nodes saturate and hide their ratios. That is also a weakness of the rule near saturation.

In one run, a donor had lost half its cores and sent only 25 MB/s. Its receivers spent 13 s copying a sealed window that had
expired after 1 s, and queries waited as long for the open one. Open windows are now copied first, and expired ones are skipped.
That node was late only in some samples, so it was never overloaded. An average over seconds would have caught it, and was not built.

Not built: writing moved tiles to both nodes until the windows have turned over. It would cost the donor nothing, but relieve it only after 9 s.

## Rebuilds

One node of 20 on one core or at 250 Mbit/s, at 1.4 billion packets/s:

| State | Rebuild | Slowest query |
|---|---|---|
| Groups with fixed members | 7 to 14 s. Six nodes served nearly all reads, at up to 350 MB/s each. | 13 s and refusals |
| Groups shuffled per frame; one substitute for small cuts | 7.5 s. The reads were even, but queries had 20 s of history reconstructed: 11 GB. | 12 s and refusals |
| An overloaded node evaluates the cuts before its overload; retries keep the previous owners | 2.7 s; 1.2 s on 28 nodes | Link: 4.1 s; 2.6 s on 28 nodes. CPU: 5.7 s on 28. |

On one core, the node then needed 4 s for the evaluations that had piled up, so required windows now go to the new owners:
the slowest query then took 2.6 s.

A failed node cannot help. On 20 nodes at 1.6 billion packets/s, most of a rebuild took 3 s, and the rest 7 s more, because one
scanner had lost 3 cores to other tenants. Not built: letting a busy scanner hand its reconstructions to another node.

## When to take a node's tiles

| Signal or rule | Outcome |
|---|---|
| Transfer and seal delays only | A node on one core kept up with ingest, and queries waited 4 s until it was noticed. |
| An empty job queued behind the shared queries | Too weak: it waited 0.25 s while large evaluations starved. |
| **The query class's delay, times the share of time for which workers lacked a processor** | Noticed after 1.8 s. The factor keeps one analyst's costly request from overloading a node. |
| Polls that wait 500 ms for a slow node | Samples came half as often exactly then. A poll now stays pending across samples. |
| No pause of 15 s after an overload | Three overloads in 11 s on 20 nodes at 2 billion packets/s, and 40 s of slow queries. The pause is back. |
| Overloaded at a delay of 0.5 s | A VM lost 4 cores for 5 s. Queries were under 0.5 s until its overload, and 4.7 s after it. A slowly growing delay must now reach 1 s. |

## 400 machines

One attempt, on `818ed28`: 400 nodes of one core, 64 feeds, 200 million packets/s, after 15 s of warm-up. It failed. Feeds were
refused with "the tile owners lag", about 55% of the traffic was acknowledged, analysts completed about 60 queries/s, and one node logged a
rebuild of 36 s. My time limit ended the run before the nodes' logs were gathered, so the cause is unknown.

## What remains

In the final runs ([performance.md](../docs/reference/performance.md)), every cluster recovered, but each overload at 2 billion packets/s cost 3 to 7 s. The reads of a rebuild
ended after 2 to 3.5 s. The workers were then 70 to 90% busy for 4 s more, against 35% before. My guess, not profiled: the feeds of the overloaded leader lag, so
each large level is evaluated for several cuts, from unmerged layers of two tile sets. With 21 nodes, an overload also leaves 20 owners, so all of
them receive tiles instead of ten.

A scan's collector needs its machine's room. On 5 cores with three other feeds it fell 29 s behind in one run, which is why the machine that has it
got 8. Not built: sending whole frames to a node, which splits them, while the collector is behind.
