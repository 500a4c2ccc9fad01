# Part mirrors: a standby with all levels

## Problem

Standbys hold only the layers of level 25. To replace a late shard of 64 feeds they send 640 scans, so such a shard is rarely hedged, and a promotion took 3 to 8 s at 2 billion packets/s.
On poor machines at 1 billion, the median shard took 18 ms and the last one 224 ms.

**Outcome: mirrors win on one machine, and collapsed the full-size cluster. They are off by default.** `standby_level=17` turns them on.

## Options

| Option | Cost without a fault | Outcome |
|---|---|---|
| The owner splits and encodes each level-20 window for its ten standbys | By estimate 4 to 5 ns and 0.9 bytes per packet, in 19,000 pieces per second and node | Not built. It lacks levels 17 to 19 and open tails, and needs the slow owner's workers. |
| **Each holder forwards its encoded data parts to one mirror, which decodes on demand** | 0.85 bytes per packet; no decoding | Built. A part has every level. It is sent on arrival, by the event loop. |
| One mirror per owner and feed | The same | Not built: ten standbys would call ten mirrors. |
| One standby per owner, for everything | Less than now | Not built: a promotion doubles its load. |
| Mirrored parts go to the part cache, and the mirror is the scanner | The same | Not built: it keeps one scan and one manifest read per feed and standby. |
| The collector sends the copy | 0.85 bytes per packet from the collectors, which send 130 of about 300 MB/s | Not built. **It is the only option that does not depend on the slow node.** |
| No level-25 pushes beside the mirror | Saves 0.45 bytes | Not built: by estimate, a promotion would decode 1.2 s of CPU time on one node. |

A mirror learns of commits from the notice for its own part, which then lists all checksums. It reads a few missing parts from their holders or from parity.
A cut below level 25 goes to the mirror itself. For a larger one, each standby reads its tails in one call, and stores them. The mirror sums each range once for all ten.

## Hedges with mirrors

| Rule | Why |
|---|---|
| Late at 1.5 times the third quartile plus 75 ms, instead of twice plus 150 ms plus 2 ms per scan | No scans |
| A node that was late in two of four shards is not called for 1 to 4 s | It then delays no exchange, and has time for ingest. Racing it would keep both costs. |
| The tenth of an avoided standby goes to the mirror | A stalled node is late however small its shard is. With 5 slow nodes of 28, nine hedges in ten have one. |
| A shard that is late only in the exchange restarts the attempt once | A fetch without reducers shows which shard all reducers wait for. It needs no new message. |
| Tokens follow the packets, and a silent peer costs them too (also without mirrors) | A level-27 hedge cost as much as one of level 17. The test for this found that a handshake timeout with a paused node failed the evaluation. |
| The coordinator's own pauses do not count | By reading: its timer can run before responses that have long arrived. Not measured alone. |

## On four cores

The machine was shared, at a load average of 30 to 90. A *stalled* node is stopped for 60 ms of every 75. Runs alternate, with new seeds and without the oracle.

| | 17 | 25 |
|---|---|---|
| **6 nodes, 18 feeds, 22M/s, one stalled:** slowest query, s | 0.47, 0.70, 0.74 | 1.36, 2.31, 1.15 |
| Longest rebuild after its relief, s | 0.14, not relieved, 0.11 | 0.63, 0.75, 0.79 |
| Packets scanned, millions | 21, 32, 49 | 100, 102, 72 |
| ns per packet | 111, 102, 109 | 105, 110, 102 |
| **8 nodes, 4 feeds, 18M/s, two stalled:** slowest query, s | 1.26, 0.92, 1.03 | 0.65, 0.79, 0.49 |
| ns per packet | 111, 108, 115 | 94, 108, 99 |
| **The same with one kill,** one run: slowest query, s | 0.71 | 0.37 |

With few feeds, scans are cheap too, and mirrors only cost. Two further runs with mirrors had the whole oracle, one with a kill and one with two stalled nodes: 105 answers were exact, and both runs were valid.
So were the answers of 18 seeds of the cluster simulation with random faults, at least nine of which decoded mirrored parts.

## At full size

69bd0f31 on 28 servers at 2 billion packets/s, one run each on one set of machines, which lost 22 to 28 of 224 cores to other tenants.

| | 17 | 25 |
|---|---|---|
| Newest merged queries: median; p99 | 4.6 s; 20 s | 28 ms; 1.2 s |
| Refusals | 172 | 0 |
| ns per packet; of those the nodes' system time | 69; 11 | 62; 7 |
| Network bytes per packet | 2.7 | 1.8 |
| Mirrored parts dropped; read from holders or parity instead | 94,000; 118,000 | |

**My assumption was wrong that a slow node can still forward bytes.** Stolen processors stall the event loops and the network tunnel as much as the workers. Such nodes dropped up to 500 of their 600 parts per second throughout the run.
So the mirror lacked exactly the parts of the nodes that were hedged. It read them from those nodes, or from parity, which took 4 to 5 s, while the coordinators priced each hedge as free of scans and sent 5,000.
One stop-and-wait connection per mirror may have made that worse. I did not try several: a node that cannot send 62 MB/s more is the case that matters.

Stopping a process hides this, because it leaves the kernel's network at full speed.

## What stands in the way

The copy must not pass through the owner. Collectors could send it, at twice their network output. The hedges must also learn when a mirror lacks parts, and then wait and pay as they do without one.
Until then, [slow nodes lose their logs early](lagging-nodes.md), and a promotion takes 1 to 2 s of scans.
