# Where the time goes at 2 billion packets/s

## Problem

On 28 machines, a kill delayed queries by 21 s, and the per-second metrics did not say why ([separate-machines-with-standbys](separate-machines-with-standbys.md)). My guess was the part cache.
So the nodes now trace the phases of every fifth evaluation and every 21st frame (`PhaseTrace`), the hosts record each thread's time on and waiting for a processor, and `bench/time_table.py` prints both.

All runs have 28 servers of 8 vCPUs, 16 collector machines of 6, 64 feeds, 300 analysts, TLS and the traces. Each cluster was another set of machines, which lost 3 to 20 of their 224 vCPUs to other tenants, most of that on two or three of them.
Only runs of one cluster are comparable. Round trips took at least 2 to 4 ms, and clocks differ by tens of milliseconds, which blurs a shard's `request` phase.

## The table

4268141d. The first two columns are one `failover` run, before and in the 10 s after its kill. The third is an `exchange` run on the same machines, in the 10 s after a slow node lost its tiles. Times are the median and the slowest 1%, in ms.

| | Limit | No fault | After a kill | After an overload |
|---|---|---|---|---|
| **The job:** CPU time per packet, whole run | 19 ns | 62 ns | | 67 ns |
| **A frame's parts:** half are durable | | 26, 39 | 27, 44 | 30, 66 |
| 90% | | 37, 63 | 43, 75 | 50, 103 |
| The last | 20 | 49, 102 | 65, 160 | 77, 154 |
| **An evaluation's shards:** half are scanned | | 16, 273 | 22, 143 | 43, 801 |
| 90% | | 29, 433 | 64, 389 | 480, 8,588 |
| The last | | 39, 737 | 153, 932 | 1,073, 22,382 |
| The exchange of totals | 6 | 25, 310 | 59, 527 | 81, 2,821 |
| The whole evaluation | 12 | 88, 661 | 225, 1,624 | 1,841, 33,963 |
| **The first 90% of the shards,** mean ms: the request's way | 1.5 | 4 | 7 | 41 |
| Waiting for layers: deliveries, merges, decoding parts, scans on other nodes | | 8 | 16 | 138 |
| Computing | | 13 | 9 | 18 |
| **The last shard,** the same three | | 13, 26, 37 | 31, 119, 54 | 438, 1,655, 48 |
| The node that was last most often | 4% | 18% | 51% | 50% |
| **A server's 8 vCPUs:** workers computing | | 2.0 | 2.1 | 1.6 |
| Event loops sending and receiving | | 0.7 | 0.9 | 0.9 |
| The tile service's loop; that of the busiest server | | 0.24; 0.31 | 0.34; 0.44 | 0.41; 0.59 |
| The network tunnel, page faults and the rest of the kernel | | 1.3 | 1.7 | 1.5 |
| Disk threads, and idle while waiting for the disk | | 0.2 | 0.2 | 0.3 |
| Taken by other tenants | | 0.1 | 0.1 | 0.3 |
| Idle | | 3.4 | 2.7 | 3.1 |
| Threads that wait for a processor, on average | | 1.4 | 2.7 | 2.2 |
| A server's network input and disk writes, MB/s | 81, 81 | 118, 81 | 154, 82 | 151, 83 |

The limits come from measured unit costs. CPU time is 2.5 ns for the generator, 5 for collectors, 6 for evaluation, 3 for merges, and 2.3 for 1.8 network and 1.15 disk bytes at loopback and `O_DIRECT` prices. So the job takes 3.3 times its limit:
evaluation 23 ns, collectors 13 without the generator, validation and merges 5, and the nodes' event loops, disk threads and page faults 17.
A frame needs a round trip, a sync of 4 ms, and 3.5 MB at a machine's 300 MB/s. A median evaluation needs three round trips and its median shard's 2.7 ms.

**Without a fault, the machines are busy in bursts.** They are 43% idle, yet threads wait for a processor, because all feeds seal together and every large cut runs on all nodes at once. The last shard is on a slower machine, and computes three times as long.
**After a fault, it is the tail.** One node is last for half of the evaluations, and waits for layers. It is a successor of the lost node on a slower machine, and its tile service is the limit, not its eight processors.

## What was changed

| Change | How I knew | Its own effect |
|---|---|---|
| The tile service has its own event loop | On the node that was last, one loop ran 70% of the time and waited for a processor for the rest. It also received a quarter of the part writes, so those were late and went to other nodes. Forwarded tiles then overflowed the queues and were dropped, which needed more scans on the same loop. | Dropped deliveries after the kill fell from over 5,000 per second to none, apart from those for the dead node. Alone it did not end the collapse: 22 s, against 19 s and 68 s before, on three clusters. |
| The layer cache is trimmed only after it has grown ([four-hundred-nodes](four-hundred-nodes.md)) | Profile | Not measured alone. With it, a kill took 3.7, 3.1 and 3.8 s without a refusal, on two clusters. |
| Any owner substitutes for the lost tiles of a small cut | The ten successors also decoded all those cuts. | 1.7 s against 3.8 s, one run each on one cluster. The better run was also faster before its kill, 0.7 against 1.8 s, so part of that is the hosts. |
| The substitute varies at every level | Its unit test failed: `get_tile()` does not mix the destination, so window ends chose among few tiles. I had landed it after misreading "109 passed" of 110. | Not measured alone |
| Pending merges are listed per feed | Two linear searches were 15% of the busiest loop after three kills. | Not measured alone |

## What failed

| Option or guess | Outcome |
|---|---|
| A larger part cache | Not run. Before the first collapse a server read 7 MB/s from its disk, so the guess was wrong. |
| No hedges of wide cuts against a late node (a two-line patch, not committed) | Worse: 5.0 s after the kill, against 1.7 s with them. |
| A cooldown of 30 s instead of 5 between overloads (one constant) | No gain. Both runs collapsed after their first overload, before the scheduled fault, on machines that lost 20 and 13 vCPUs. Ten unit tests also depend on the 5 s. |
| Workers at a lower priority | They already have nice 7. |

Three runs were wasted by my own mistakes: one with an invalid `perf` sort key, and two with an experiment that had not compiled. The two became the baseline above.

## Every run

The slowest query is from its scheduled send. Runs of 120 s had the whole oracle, and the others checked up to level 18. Every checked answer was exact, and no run was valid.

| Commit | Scenario | Slowest query before; after the kill | Refusals | Nodes overloaded | ns per packet |
|---|---|---|---|---|---|
| 538d19d2 | Kill, 60 s | 47 s; 68 s | 2,608 | 2 | 74 |
| | Kill, 40 s | 1.9 s; 19 s | 137 | 1 | 73 |
| With the tile loop | Kill, 50 s | 0.8 s; 22 s | 252 | 3 | 69 |
| With cache trims | Kill, 50 s, twice | 1.7 and 1.9 s; 3.7 and 3.1 s | 0, 2 | 0 | 65, 64 |
| dd42aaf5 | Kill, 45 s: unchanged, any substitute, that without hedges | 1.8, 0.7, 1.9 s; 3.8, 1.7, 5.0 s | 8, 2, 2 | 0 | 62, 60, 62 |
| c9dad44b | `failover` | 2.9 s; 1.0 s for a node without tiles, then 26 to 69 s after overloads | 2,179 | 3 | 65 |
| | Three kills 6 s apart, 34 s | 1.6 s; 38 s | 1,729 | 1 | 83 |
| 4268141d | `failover` | 1.3 s; 2.3 s; 2.2 s after the restart; 3.7 s with the publisher paused | 0 | 0 | 62 |
| | `exchange` | Under 1 s for 28 s, then timeouts of 30 s | 2,459 | 6 | 67 |
| | `exchange` | Under 1 s for 64 s, then over 34 s | 635 | 4 | 64 |
| | `attack` | Up to 1.4 s for 64 s, 34 of them under attack, then over 32 s | 519 | 3 | 68 |
| | One node on one core from 22 s, 55 s; the same with the long cooldown | 30 and 18 s; 97 and 79 s | 6,035, 5,524 | 1, 1 | 72, 65 |

The few refusals of the good runs were, where I looked, 404s for `at=TIME` in the first seconds. [four-hundred-nodes](four-hundred-nodes.md) has four runs of `wide`. Two more, of 4268141d on one cluster, with the oracle up to level 22:

| Rate | Result | ns per packet |
|---|---|---|
| 500 million, 55 s | Medians of 0.05 to 0.6 s, p99 of 1.7 to 3.2 s, one refusal, and a backlog under 0.8 s. Seven nodes of one slow machine were overloaded without a collapse. | 312 |
| 2 billion, 40 s | Collapsed. 741 million packets were never acknowledged, the backlog reached 27 s, 9 live nodes were marked down, and 5,239 queries were refused. | 163 |

These runs took 433 core-hours.

## What stands in the way

**A slow machine is now worse than a dead one.** All six runs with a kill and no overload recovered, with a slowest query of 1.7 to 5.0 s. All ten runs of 28 nodes with an overload collapsed, two of them already before it. In the three final runs of 120 s without a scheduled fault, that happened after 35 to 76 s.

1. A successor's tile service is one thread. It takes 0.24 of a vCPU without a fault, and 0.6 to 0.9 while the node rebuilds, fetches, merges and decodes for 64 feeds; the rest of that time it waits for a processor. Its profile is flat: no function has a tenth.
   Its state is per feed, so the next step is one loop per group of feeds. Then decode level-20 and 21 windows in a few jobs, as partial windows are, instead of 64 steps.
2. An overloaded node still evaluates the cuts below level 25 from before its move, and is the first source of its layers. I believe that this is why an overload costs more than a kill, but did not test it.
3. An analyst has one query in flight, so a few evaluations of 30 s delay all later queries. Nothing abandons them while a client waits.
4. Evaluation takes four times its limit, and two redesigns were slower ([layer-marginals](layer-marginals.md)). Halving it would give a slow machine the headroom that it lacks.
