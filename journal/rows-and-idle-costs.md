# Fewer rows, and what else 400 nodes spend

## Problem

`wide` took 194 ns per packet at 1 billion packets/s, and half of that on event loops ([four-hundred-nodes](four-hundred-nodes.md)). I had 4 cores of a machine with a load average of 70 to 180, and no cluster.
**Nothing here ran on 400 nodes, and the target, a valid run, is not shown.** 50 to 64 local nodes saturate those cores at 20 million packets/s, which is 20 windows per second where an owner of `wide` gets 960.

## Where the time goes

| Measured, 50 nodes in two cells, without TLS | Milliseconds per second and node | Wakeups per second |
|---|---|---|
| Idle: control loop (16 heartbeats and 4 clock reads, sent and served) | 5.5 to 6.7 | 70 |
| Idle: general loop (timers, and the publisher's polls of 32 leaders) | 5.5 to 7.1 | 80 |

etcd takes 0.6 cores at any size. Under load, the loops took 0.3 to 0.5 ms per call, including the handlers and timers, as on separate machines. Their profile has no function above 1.2% of the machine. So I counted calls.

| Derived for `wide` at 1 billion/s, thousands of calls per second | All 25 rows | 8 rows |
|---|---|---|
| Holders to owners | 45 to 64 | 16 to 20 |
| Scans and fetches of about 27 wide evaluations | 22 | 19 |
| Reads of holders, for small cuts and tails | 10 | 4 |
| Parts | 8 | 8 |
| Heartbeats and clock reads | 8 | 8 |
| Leaders to holders | 6 | 6 |
| Pings, pushes and the log | 12 | 12 |

## Options

| Option | Outcome |
|---|---|
| **As few rows as the traffic needs: 1, 8, 16, or all** | Built. It needs no new message. An idle cluster has 8, so a start at up to 1.5 billion packets/s changes no holder. A merged cut of level 20 then goes to one node per cell, by the existing rule. |
| A relay in each cell for all deliveries | 50 calls per round instead of 625, but twice the bytes, another wait, and a new path for backpressure and failures. Not built. |
| Deliver level 22 to the owners | Frames end just after a multiple of 2^21 or 2^22 at these rates, so the tails of open cuts would grow less than I first thought. I estimate a gain of 7%. But owners would lack levels 20 and 21, and each would scan whenever a holder is unavailable. Not built. |
| Merged levels 21 and 22 on the holders | By `evaluate_benchmark`'s figures, 25 to 45% less CPU time per cut, but 85 to 145 MB more on the network. Not built. |
| A publisher without tiles | A node without tiles does not learn the rows, and would read its cuts from the log. Not built. |
| Fewer heartbeats and clock reads | At most 4% of the calls, for later detection of double failures. Not built. |
| Open the connections before the traffic | A holder needs only 24 for its deliveries. Not built; I did not find the cause of the slow cold start. |

## Each change's own effect

50 nodes in two cells, 32 `port-flood` feeds at 48 million packets/s, no analysts, alternating. One binary; `balance_interval=0s` keeps all rows, and also omits 200 load polls per second.

| | All rows | 8 rows |
|---|---|---|
| `tile.deliver` calls per second | 1,753, 2,005, 1,772 | 827, 727, 744 |
| General loop, ms per second and node | 25.3, 25.5, 27.4 | 22.2, 23.6, 25.9 |
| Whole node | 37.3, 36.5, 39.7 | 34.0, 35.3, 39.3 |

So a delivery's call costs only about 0.1 ms without TLS, a quarter of the mean that I had assumed. Expect 3 to 5 cores of 194 from the calls themselves, and more from TLS and the tunnel.
A first comparison, at 80 million packets/s with probes, saturated the cores on both sides: 48,106 against 17,988 deliveries, and no less CPU time.

With 8 rows, a delivery has about 25 windows of 400 links, and exceeded the size that is decoded on the loop. A worker job for each took 351, 374 and 315 µs of CPU time per delivery, and the loop takes 217, 198 and 165.

A leader's notice waited 100 ms for a second one, although a feed has a frame only every 130 to 250 ms. With cells, that delay now counts from the previous request. Not timed.

Every owner polled all feeds' retention floors: with 400 nodes, 100 requests for 64 tails per second on the publisher's loop. Deliveries now carry the floor, and the poll is deleted. Not timed.
With `retention_age=1s`, a node's layers stay between 334 and 396 MB. A 0.4.0 leader sends no floor, so during an upgrade its expired layers stay until they are evicted.

A rotation moves all feeds to new holders at once, so its interval grows with the rows: about 17 minutes at 8 MiB/s per holder.

## Checks

- 26 nodes in two cells, 8 of 13 rows, 8 feeds at 20 million packets/s, 5 analysts, a kill and a restart: valid, with 45 exact answers (one run). 50 nodes with that load saturated the 4 cores, and were exact but not timely.
- A loaded 0.4.0 cluster of 24 nodes in two cells was upgraded at about one node per second, without waiting for `safe_to_stop`. Three windows' totals and top five sources stayed equal, every header was acknowledged, and the raise to version 5 selected 8 rows.
  The slowest pair of queries took 22 s. The same restarts with only 0.4.0 gave 43 s.

## Overload

`overload --nodes 100 --feeds 32 --rate 5M --duration 36s --analysts 15` on 4 cores, four runs: no node was marked down, goodput during the backlog was 73 to 78%, and queries did not recover. [etcd collapsed](bugs/bug-etcd_collapse.md) in two, which is fixed.
In both runs with `balance_interval=1s`, the publisher relieved or reduced dozens of nodes that were only as starved as the rest, which caused 178 and 297 rebuilds. Without it, queries were no faster: the idle costs alone take half of those cores.

## What stands in the way

- Every merged cut from level 21 waits twice for the slowest of 400 nodes, and every machine has a holder that no hedge replaces. One machine with stolen processors therefore makes a run invalid.
- An owner still handles every level-20 window. A profile suggests 40 µs each, which would be 15 cores at 1 billion packets/s.
- A shard of 64 feeds takes 1 to 2 ms however few links it has.
