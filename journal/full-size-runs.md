# The main job at full size, before and after the speed work

## Questions for separate machines

One machine carries 300 million packets/s on 6 nodes that share their processors. It cannot show what 28 owners, 64 feeds and machines of unequal speeds do to the tail. The smallest cluster that carries
2 billion packets/s is 28 servers of 8 cores and 16 collector machines of 6.

1. Before any change: where does the time of `exchange` and of `volume` go, by phase and by function, and what does the last shard wait for after two machines turn slow?
2. After the first changes: what did they gain against that code on the same machines, does a standby with all levels pay, and what is next?
3. On the final code: are `exchange`, `failover` and `attack` valid with the whole oracle, and are the bounds of the overload control met?
4. Do 400 nodes carry 1 billion packets/s, and what happens when they are offered more?

## Where the time goes

Three traced `exchange` runs at 2 billion packets/s, each on another set of machines. Times are the median and the slowest 1%, in ms. The limits are those of [where-the-time-goes](where-the-time-goes.md).
**The columns differ in their machines as much as in their code:** the generator, which did not change, took 3.7, 3.9 and 2.0 ns.

| | Limit | Before, a6e463ef | Halfway, 69bd0f31 | Final, fb02b7b7 |
|---|---|---|---|---|
| Cores stolen from the 224 | | 74 | 22 | 17 |
| **The job,** ns per packet | 19 | 73 | 62 | 45 |
| Collectors; evaluation; nodes' system time | 7.5; 6; 2.3 | 19; 16; 12 | 19; 21; 7 | 12; 15; 5 |
| **A frame's parts:** half are durable | | 33, 168 | 28, 71 | 22, 67 |
| 90% | | 83, 790 | 46, 121 | 33, 93 |
| The last | 20 | 199, 1,114 | 73, 314 | 59, 240 |
| **An evaluation's shards:** half are scanned | | 19, 5,257 | 12, 172 | 9, 114 |
| 90% | | 157, 20,619 | 27, 649 | 19, 209 |
| The last | | 553, 21,847 | 57, 868 | 42, 408 |
| The exchange | 6 | 99, 479 | 28, 516 | 22, 237 |
| The whole evaluation | 12 | 312, 28,797 | 133, 1,883 | 84, 535 |
| **The first 90% of the shards,** mean: request; layers; computing | | 145; 314; 4 | 5; 10; 11 | 3; 3; 8 |
| **The last shard,** the same | | 754; 1,950; 6 | 32; 50; 35 | 23; 19; 29 |
| The node that was last most often | 4% | 20% | 29% | 28%, and it had the most steal |
| **A server's 8 cores:** workers | | 1.0 | 1.8 | 1.4 |
| Loops that send and receive; tile loops | | 0.7; 0.3 | 0.7; 0.3 | 0.5; 0.25 |
| The tunnel, the disk and the rest of the kernel | | 1.1 | 1.1 | 1.0 |
| Stolen; idle | | 1.7; 3.1 | 0.7; 3.4 | 0.6; 4.2 |

The last machines are last because they are slower: a stolen processor stalls at each wake-up, so a request that changes threads often takes long while its machine idles.

## Every run

298 core-hours on seven sets. Every one of the 425 checked answers was exact. I kept the last set for long runs because a first run of 20 s was timely, and gave the two before it back after their first results, so **the long runs are not a random sample of machines.**
[Performance](../docs/reference/performance.md#separate-machines) has the runs of the final code, apart from that short one (43 ns, a p99 of 0.5 s, and a backlog of 2.5 s in its first second). The earlier ones had the oracle up to level 17 to 19:

| Set | Code | Run | Stolen | ns | Result |
|---|---|---|---|---|---|
| 1 | a6e463ef | 2 billion | 74 | 73 | Collapsed at second 3; 795 refusals |
| 1 | a6e463ef | 1 billion | 39 | 85 | A median of 1.7 s with 88 cores busy; 155 refusals |
| 1 | a6e463ef | `volume`, 400 million | 59 | 300 | A median of 9 s |
| 2 | 69bd0f31 | 2 billion, mirrors | 28 | 69 | A median of 4.6 s; 172 refusals |
| 2 | 69bd0f31 | 2 billion | 22 | 62 | A p99 of 1.2 to 3.2 s; none |
| 2 | a6e463ef | 2 billion | 17 | 64 | A p99 of 4.9 s or more; 104 refusals |
| 2 | 69bd0f31 | 1 billion, mirrors, all servers restart | 21 | 96 | The backlog was gone after 17 s, and queries were timely after 26 s |
| 2 | 69bd0f31 | `volume`, 400 million, mirrors | 22 | 326 | A p99 of 7 to 8 s |
| 4 | 76c2e756 | 2 billion | 18 | 41 | Timely for 45 s |
| 4 | 76c2e756 | Two servers on one core, `io_threads=2` | 22 | 48 | 12 s; 209 refusals |
| 4 | 76c2e756 | `volume`, 400 million | 24 | 173 | A p99 of 1.2 to 3.1 s |

Set 3 ran the 400 nodes.

## Two changes that these runs prompted

| Change | How I knew | Its own effect |
|---|---|---|
| From nine leaders, reads of all tails go through the publisher in batches, as with cells | `log.leader` and `log.replica.probe` were 30% of all calls: each open query confirmed 64 logs | 506,000 to 264,000 of those calls in 30 s on set 2, together with the new open batches. Its CPU time was not measured alone. A tester found that it made one broken path fail every node, which is fixed. |
| Lagging nodes are asked last for scans and parity reads | Every rebuild of set 4 ended just after a node with two thirds of its cores stolen was relieved; it had kept its share of the scans. My first guess was the parity reads alone. | Not measured alone. With the deleted wait for rebuilds, the slowest query after two confined servers went from 12 s to 7 s, on another set. |

Not built: recording disclosed tails at the publisher, so that an open query asks no leader. It would save about 0.6 ns per packet by estimate, but needs both protocols during an upgrade.

## What stands in the way

1. **A relief costs more than a slow machine.** The two long runs with an unscheduled relief and no kill had their slowest queries around it (3.9 s and 12 s), and the valid run had none. Successors compute the recent small windows of the lost tiles from eight times their bytes, in
   scans that each wait for the slowest of all nodes: 574,000 `tile.scan` and 852,000 `part.read` calls in the collapsed run, against 36,000 and 27,000 in a timely one. Mirrors remove that, but slow machines cannot send the copies ([part-mirrors](part-mirrors.md)). Collectors could send them.
2. **On slower machines there is no headroom.** With 51 cores stolen, the nodes took 113 and the tunnel about 46, of 224. Evaluation is still 2.5 times its limit, and the collectors twice ([omitted-exchanges](omitted-exchanges.md), [ingest-cpu-time](ingest-cpu-time.md)).
3. **One collector carries the scan,** at 290 MB/s with three other feeds. With 2.3 of its 6 cores stolen it fell behind, whatever the servers did.
4. **Open windows miss first.** They wait for a running evaluation and then for their own, so their p99 is two to three times that of the other classes.
5. **400 nodes** spend more time in their event loops than in their workers (19% against 13% of the samples), on 19,000 deliveries and as many scans per second. No hedge replaces a slow holder ([rows-and-idle-costs](rows-and-idle-costs.md)).

## Faults at the peak rate, after the later fixes

**Questions,** which one machine cannot answer because it carries a sixth of the rate: do the frame times, the ledger's samples and the verification of epochs cost anything at 2 billion packets/s?
And are the answers exact, and timely again, after all 28 servers are killed at that rate, which has never been run? One set of 320 cores, kept as it comes.

Two sets, about 60 core-hours. All 60 checked answers were exact (up to level 19, 17 and 24).

| Set | Code | Run | Stolen | ns | Result |
|---|---|---|---|---|---|
| 8 | c2be5934 | 2 billion, 40 s | 21 | 42 | Timely until a node slowed at 23 s; then 2 to 8 s, and 43 refusals |
| 8 | a6941c94 | The same | 23 | 43 | Timely until a node slowed at 7 s; then 2 to 12 s for 15 s, and 132 refusals |
| 9 | c2be5934 | 2 billion, all servers killed at 20 s and started at 22 s | 81 | 79 | Collapsed at second 4, before the fault. Ingest resumed after 12 s, and did not reduce its backlog of 17 s. Queries were not timely again; 6,721 refusals |

The fixes cost nothing that one pair of runs can show. Both runs of set 8 failed in one way that I had not seen so clearly: a machine fell to 36% of the speed, and kept all its tiles for 9 and 14 s. It was marked as lagging at once,
but its share fell only 3 and 9 s later, and the planned move took another 4 to 6 s. Whether an immediate relief would have been better is not known: it took 7 s on another set.

After the restart of set 9, the owners made 1.7 million scans and 2.2 million reads of remote parts, which is every byte once more. Nine moves of tiles had separated the owners from the parts that they store.

One further run was lost, about 15 core-hours: I put two runs into one command, and the second joined the first one's etcd.

## Release 0.5.0

**Question,** which one machine cannot answer because it carries a sixth of the rate: are `exchange`, `exchange-failover` and `attack` valid at 2 billion packets/s on the frozen source, with the whole oracle?
The README states these figures. 28 servers and 16 collector machines are the smallest cluster that has carried the rate. Each set is kept as it comes, and every run is reported.

Two sets, 122 core-hours, on `53556907`. No run was valid, and all 220 checked answers of 0.5.0, up to level 27, were exact. [Performance](../docs/reference/performance.md#separate-machines) has the rows.
I gave the first set back after its two runs, because 0.4.0 collapsed on it too, so `exchange-failover` and `attack` ran only on the better set.

| Set | Run | Stolen | ns: all, collectors, nodes, their queries | p99 in ms: newest merged, earlier merged, one feed, open, subset | What failed |
|---|---|---|---|---|---|
| 10 | `exchange` | 32 | 66, 18, 46, 14 | Refused, refused, 15,312, refused, refused | The scan's collector had half of its cores stolen. Five reliefs and eleven moves of tiles; 2.7 million reads of remote parts |
| 10 | 0.4.0, 40 s | 64 | 71, 19, 51, 17 | All refused | The same collector, and every median above 23 s |
| 11 | `exchange` | 6 | 54, 16, 37, 19 | 373, 528, 430, 1,275, 753 | One node's share fell to 58% at 24 s, and a level-27 window that sealed at 26 s took 6.3 s. |
| 11 | `exchange-failover` | 7 | 55 | 805, 647, 558, 1,724, 1,016 | The slowest query took 2.8 s even before the first fault. |
| 11 | `attack` | 7 | 60, 17, 42, 22 | 946, 1,246, 1,094, 3,097, 858 | One relief, and six moves of tiles |

Set 11 lost few cores, and still took 54 ns, where earlier sets took 42 to 46. I ran no earlier build on it, so only the [comparison on one machine](performance-0.5.0.md) says that the code is not the cause.
What stands in the way is unchanged: items 1, 3 and 4 above.
