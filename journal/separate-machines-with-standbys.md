# The full rate on separate machines, with standbys

## Question

On 32 cores, `reference` is timely, and with headroom a kill delays queries by 0.4 to 0.7 s ([failover-on-one-machine.md](failover-on-one-machine.md)).
That machine carries a tenth of the rate with a quarter of the feeds, over loopback and without TLS, and for 0.3.0 it showed 0.7 s where separate machines showed 3.8 s.
So only separate machines can say: at 2 billion packets/s, is `exchange` timely with standbys, what does a kill cost, and which stage takes the CPU time?
The smallest cluster that answers this is that of the 0.3.0 figures: 28 servers of 8 cores and 16 collector machines of 6.

## Before the hedges were bounded

2d2e39ac, one run each on one set of machines, with the oracle up to level 20 or 22. Every checked answer was exact. The hosts were contended: the servers lost 48 to 94 of their 224 cores to other tenants,
and single ones up to 7.5 of 8. Round trips took at least 2 ms.

| Run | Acknowledged | Median query | Refusals | ns per packet |
|---|---|---|---|---|
| `exchange-failover`, 2 billion/s, 120 s | 1.95 billion/s | Over 100 s | 6,464 | 63 |
| `exchange`, 1.3 billion/s, 35 s, a kill at 20 s | Up to 19 s late | 65 s | 2,301 | 118 |
| 0.3.0, `exchange`, 2 billion/s, 30 s | 1.78 billion/s | 3 s | 135 | 72 |

**The new code collapsed within 4 s, without a fault, and stayed so on idle processors for a minute after the traffic had ended.** 0.3.0 was invalid too, but only slow. Six nodes with 16 feeds had hidden the cause:

- One hedged shard is ten standbys times 64 feeds: 640 scans and about 1,400 part reads, for one token. The buckets begin full. 1,700 hedges explain all 746,000 scans and 2.4 million part reads of the second run.
- Nothing cancelled those reads. They were limited by memory, which on nodes of 16 GiB allows thousands at once.
- `SingleFlight` searched a list, and took half a core on the one event loop that also receives deliveries. Deliveries timed out and were dropped, which started 4,167 rebuilds.

[hedged-shards.md](hedged-shards.md) has the new policy. On the reading side, parts are now read in batches with a bounded window per node, cancelled reads are dropped in the reader, and `SingleFlight` hashes.
Alone, that changed little on one machine (b39e244c against its parent; 28 nodes, 64 feeds, 224 million/s on 32 saturated cores, a kill at 14 s of 30, alternating):

| | Before | After |
|---|---|---|
| `part.read` calls, thousands | 195, 166, 138 | 104, 110, 87 |
| Slowest query after the kill, s | 27, 21, 16 | 20, 18, 18 |
| Refusals after the kill | 2,629, 1,752, 1,580 | 2,207, 2,120, 1,221 |

That shape needs all 32 cores before the kill, so one machine cannot show whether the collapse is gone.

## Second question

Is it gone on the same cluster? And with cells, do 400 nodes of one core each carry the load? One machine gives 192 nodes a twenty-fifth of a core each, so it cannot say.

da6e09d6, one run each on another set of machines, with the oracle up to level 20 or 22. Every checked answer was exact, and everything was acknowledged. None was valid.

| Run | Before the first move or fault | Later | Largest backlog | Refusals | ns per packet |
|---|---|---|---|---|---|
| `exchange`, 2 billion/s, 50 s, a kill at 30 s | 0.5 to 0.8 s for 8 s | 3 to 15 s after the first move, up to 19 s after the kill | 2.2 s | 851 | 67 |
| The same with `balance_interval=0s` | 1.4 s, and rising | Up to 30 s | 5.1 s | 2,294 | 65 |
| `wide`, 1 billion/s, 30 s | 3 s | Up to 30 s; no node was marked down | 12 s | 1,386 | 197 |

The burst of hedges is gone, but a slow machine is the normal case here. A server needs about 3.2 cores with its tunnel, and two to four of the 28 got only 2.2 to 2.7 from their hosts. My guess that the load controller caused the
damage was half wrong: without it, the slowest node alone gives queries of 20 s, while the others use 2.3 cores. With it, moving 7% of the tiles raised every node's demand to 5.5 cores, because
old windows of the moved tiles came from parity (57 GB of part reads). The `wide` run had a bug that sent every cut to all 400 nodes (fixed in bfdb1f53).

## Third question

A slow node now keeps answering for its earlier windows, wide cuts get one substitute, and partial windows are decoded in a few jobs. Do moves off slow machines still cost seconds? And does `wide` work without its bug?

daeed263, one run each on a third set of machines. Every checked answer was exact, and neither run was valid.

| Run | Result | ns per packet |
|---|---|---|
| `exchange`, 2 billion/s, 55 s, a kill at 35 s | A starved server lost its tiles at second 1, at a cost of 1.2 s. Until the kill, the slowest query of each 2 s took 0.3 to 2.1 s, and none was refused. After it they rose to 12 s from their actual send and 21 s from their scheduled one, for 29 s, with 199 refusals. One collector machine was starved, and 10 s behind. | 55 |
| `wide`, 1 billion/s, 40 s | A backlog of 8 s at the cold start, and then mostly under 1 s. The median query took 34 s, with 170 of 400 cores busy and one machine saturated. | 178 |

So an early move off a slow machine is now cheap, and a kill in the steady state is not. I did not find its cause. The processors were not the limit: the busiest server used 5.7 of 8 cores, and its queries waited 8 ms for a worker.
Evaluations fell from about 100 to 62 per second, while every server read 100 MB/s from its disk. My guess is that the late queries ask about windows whose parts have left the cache of 1 GiB, which makes them later still.
The frames are now twice as large, and a small window reads whole parts.

These three clusters took 142 core-hours.

## Fourth question

What do the queries wait for after a kill at 2 billion packets/s, and what do they wait for in `wide`? The metrics of the third run could not say, and one machine is saturated at a seventh of that rate,
so there everything waits for processors. The nodes now trace the phases of every fifth evaluation. The same two clusters answer it; [where-the-time-goes](where-the-time-goes.md) has the results.

Each later cluster of that day asked one question that the previous run had raised: which thread is saturated; whether a loop of its own removes the collapse; whether fewer hedges or more substitutes shorten a failover;
and, for `wide`, whether each of its fixes holds, and at which rate it is timely. The last ones ask what the release needs to state: are `exchange`, `failover`, `attack` and `wide` valid on the frozen code, with the whole oracle?
