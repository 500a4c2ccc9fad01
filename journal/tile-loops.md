# The tile service on several loops

## Problem

At 2 billion packets/s, one thread did all deliveries, merges, loads and rebuilds of a node. It took 0.24 of a processor without a fault, and 0.6 to 0.9 on a successor ([where-the-time-goes](where-the-time-goes.md)).
A run of 0.4.0's design on poor machines showed three more causes:

- A merged cut of level 20 or 21 took 48 to 51 steps per shard, each with its own hops between threads: 115 to 135 ms on average, and 0.7 s on a machine with 50% steal.
- Holders dropped 1,000 to 6,000 forwarded fragments per second, about 800 at a time, which is one queue's 28th of the delivery memory. A late owner got one request of 2 MiB per round trip.
- Each drop, and each fragment that was 1.5 s late, requested a rebuild, so most rebuilds lasted 30 s or more.

## Design

| Rule | Asserted in |
|---|---|
| Stored layers are taken on the caller's thread, and other queries use the group loops in turn | `StoredLayersAreAcquiredWhileTheMainLoopIsBlocked` |
| Deliveries, merges and rebuilds run on the loop of their feed's group | `FeedsOfAllGroupsStayExactThroughAFailure`, `SplitFramesConcurrencyTest`, the cluster simulation |
| A wait is woken only by its own feed, and ends with its query | `CancelledQueryStopsWaitingForADelivery`, `WeightedSemaphoreTest` |
| Rebuilds have a class of their own on every node, as large as that of all queries | `RebuildKeepsItsShareBesideManyAnalysts`, `ScansOfARebuildAreInItsClassOnOtherNodes` |
| A window is given up only when its feed has made no progress for 1.5 s | `WindowIsAwaitedWhileEarlierOnesArrive` |
| The delivery queues share their memory. A rebuilding owner withholds credit for its bytes, never for its lag. | `DeliveryQueuesTest` |
| The inputs of a merge stay for 2 s, and older windows up to level 22 are decoded in a few jobs | `InputsOfTheNewestMergeAreNotDecodedAgain` |
| A fetch ends only when its holder has sent nothing for 3 s | No test of its own |

## Options

| Option | Outcome |
|---|---|
| Every component once per group, with each call split and joined, as the review proposed | Not built. A query would wake every loop, and pushes and fetches would take a request per group. |
| **Only the assembly of windows per group.** The store, the compactor, the loader, `SingleFlight` and `WeightedSemaphore` are thread-safe. | Chosen. A load stays on one loop, and the standbys' code stays on the main loop unchanged. |
| A new `Priority` for rebuilds | Not built: its order is part of the wire format, and of many comparisons. A reserved principal already travels with each RPC, and 0.4.0 takes it for an analyst. |
| Every query waits for a running rebuild | Not built. A query of one feed would wait 64 times as long as its own scans take. |
| A query waits for a rebuild if it needs half of the remaining scans ([rebuild-wait.patch](rebuild-wait.patch)) | **Landed, and deleted after a run at full size.** I had claimed that the wait at most doubles the query's time, which assumes that scans take equally long. With two confined machines, passes lasted 8 s. Near the end of a pass every query needs half of it, so 41 traced loads waited 0.7 to 6.7 s, and most then had 40 to 1,400 steps left. Equal steps are shared anyway. |
| A rebuilding owner withholds credit for its lag ([overload-credit.patch](overload-credit.patch)) | Stays reverted: one slow successor stopped all feeds. The queue now absorbs that lag, and credit ends only when it is full. |
| A holder delays its response while it has forwarded fragments queued | Not built. The delay of that response is the holder's measured load, so the wrong node would be relieved. |

With several threads, a check of a feed's generation no longer excludes a rollback before the insertion. Each `LayerKey` therefore has a sequence number, and the store refuses one from before the feed's last generation.
That also closes the races across suspensions that the review listed.

## Measurements

The machine was shared with builds, at a load average of 40 to 110, so only counts and large differences mean much.

*Small nodes* are three of 256 MiB on one core, with 25 million packets in each of four feeds (two are scans), 300,000 packets/s and twelve analysts in closed loops. One node is killed, and started 2 s later.
The three variants ran at once, on a core each. `Before` is a6e463ef, and the others also have the other changes of this round up to 1bba97cf, including the wait for rebuilds.

| | First answer for open level 27 after the start, s | Longest rebuild, s |
|---|---|---|
| Before | 12.3, 12.6, 10.9 | 5.5, 6.4, 6.5 |
| After | 3.1, 6.2, 8.1 | 3.8, 4.1, 4.3 |
| After, with rebuilds as background work | 5.2, 6.3, 7.3 | 5.2, 5.8, 5.3 |
| The final code, e67fdff2, in a later set | 2.3, 5.4, 5.7 | 2.7, 3.4, 3.2 |

I did not reproduce the 22 to 30 s of [overload-control](overload-control.md) with one restart. With all three nodes restarted:

| | First answer, s | Scanned packets, millions; 100 are required |
|---|---|---|
| Three analysts: before; after | 22.3; 14.5 and 13.6 | 460; 403 and 401 |
| Twelve analysts, after, with the wait for rebuilds | 28.4, 10.9 | 544, 171 |
| The same without it, as in the final code | 31.3, 17.7 | 511, 438 |

The spread comes from the placement. In the run that I traced, a node had been marked down before the others were killed, and its tiles moved back during their rebuild, so each window was scanned twice.

Six nodes, six feeds, 54 million packets/s and 40 analysts, one run each:

| | Decoded part bytes, GB | Merged shards of levels 20 and 21 that take steps | Samples of the tile threads per 100 of the workers |
|---|---|---|---|
| Both changes | 1.19 | 15% and 0% | 8.9 |
| Inputs erased at once | 1.62 | 0% and 3% | 7.8 |
| And a step per feed | 1.45 | 80% and 87% | 9.4 |

**The loops cost a hop per delivery.** With eight nodes and 40 million packets/s, the tile threads took 2,610 and 2,820 samples against 2,391 and 2,237, which is 0.3 to 0.7 ns per packet.

ThreadSanitizer reported nothing in the layers' tests of the service, the standbys, the cells and the store. 45 seeds of the cluster simulation, in which half of the nodes of 1 GiB have two group loops, were exact.

## At full size

The lead's runs on 28 servers had these changes and the others of the round, so they show no change by itself. The machines differ from those of the first run.

| | Before | After |
|---|---|---|
| Merged shards of level 20 or 21 that take steps, without a relief | 92%, at 1 billion packets/s with faults | 0 to 5%, at 2 billion |
| Their mean time to load | 128 to 147 ms | 5 to 8 ms |
| Longest rebuild after the relief of a slow node, at 2 billion | 39 s, with six reliefs | 2.4 s, with one |
| The busiest event loop of any node during that rebuild | | 0.46 of a processor; all tile loops of one node took 0.96 |
| Restart of all servers at 1 billion | | Rebuilds of 6.6 to 12 s, and 16 dropped deliveries. **Queries were under 1 s only 26 s after the start,** 9 s after the backlog had drained. |

After the relief, a successor's level-27 load took 270 to 390 steps of about 15,000 packets, 64 at a time and 275 ms each, while no loop was half busy. Such loads now run up to 512 steps at once (`SmallScansOfALoadTakeOneRound`).
Its gain at full size is not measured. My first version did so for whole frames too. After a kill among eight local nodes, its slowest query took 1.7, 1.9 and 1.7 s against 0.8, 1.5 and 1.4 s, with 3 to 11% more scanned packets, so whole frames count with all their tiles.

A later run at 2 billion without a fault had a slowest query of 1.6 s, and dropped no delivery. **With two confined machines and `io_threads=2`, it was 11.6 s.** A third node was relieved too, and the wait for rebuilds was still there.
Loads of only three to six steps also took 2 to 3 s. The lead traced that to parity reads that waited for a slow member of their group, whose hedges were refused.

In the first seconds after the restart, 210 of 224 processors were busy. The nodes read about five times the bytes of the required windows from their disks, I believe for the analysts' earlier cuts below level 25.
They also made up to 45,000 reads of manifests per second, because `PartInfo::is_committed` is kept only in memory.

## What remains

- A restart of all servers is not timely within 15 s. Storing which parts are committed would remove the reads of manifests. One pass that marks them was not built: most reads come before it could end.
- Scans of parts are not hedged against a slow scanner, and a rebuild starts its next pass only after its slowest scan.
- Owners that rebuild whole frames at different times each cause their own scan, because a small scanner caches only about three windows.
- A queued worker job or part read keeps its class when a query joins it. Only `WeightedSemaphore` moves its waiters.
- `LogScanner` and `PartFetcher` each run on one general loop.
- Forwarded fragments withhold no credit. An owner that stays too slow for them still loses them, now after 5% of the holder's budget.
