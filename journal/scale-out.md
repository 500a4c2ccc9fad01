# Scaling out to separate machines

## Problem

The goal was a valid `exchange` run at 2 billion packets/s on at most 256 cores. Nothing had run at
speed on more than one machine. A first round reached 1 billion and a second 2 billion;
[scaling-0.1.0.md](scaling-0.1.0.md) has the final figures.
Time allowed one run per step, so most steps combine several changes, and only
the counters can be attributed to a single one.

## First round: runs, in order

| Machines × cores | Million/s | Changes before the run | Outcome |
|---|---|---|---|
| 8 × 8 | 400 | None | Evaluations averaged 1.5 s, and five collectors fell behind. 48% of the busy time was in the kernel, led by zeroing pages. |
| 4 × 4 | 80 | None | Saturated. Scans for small cuts returned 4.5 GB, against 2.9 GB of frames. |
| 64 × 4 | 1,000 | No purging by the allocator; [striping](fast-feeds.md) | Half idle, yet evaluations averaged 2.2 s. 131 were full exchanges, of about 330 distributed ones. 29,000 tile deliveries per second. |
| 64 × 4 | 2,000, no scan feed | | `Compactor::start_merge` took 5 to 8% of each of three profiled machines. Four slow machines saturated. |
| 32 × 8 | 1,000 | Longer coalescing, cached tails, scans on followers, more cuts on tile owners | Evaluations averaged 0.16 s. The scan feed managed 13 of 73 MB/s. |
| 32 × 8 | 1,000 | Dense sampling, shared merge slots, scan collector beside its leader | Query p99 of 1.1 to 2.6 s. One machine lost 1.6 cores to other tenants, and a feed fell 14 s behind. |
| 32 × 8 | 1,000 | Dedicated scan leader; top 10 for ad hoc cuts | Worse: query workers rose from 29 to 45 ns per packet. |
| 38 × 8 | 1,200 | Ten new machines, to choose among | Only used to rank the machines. |
| 30 × 8 | 1,000 | Shared evaluation of stored cuts, no noisy machines, every collector beside its leader | Missed by 22 ms: `feed_subset` p99 was 1.022 s. |
| 30 × 8 | 1,000 | Tighter bounds, a larger record cache | Valid; the worst p99 was 0.66 s. |
| 30 × 8 | 1,300 | | Two classes missed, at 1.02 and 1.28 s. |
| 30 × 8 | 2,000 | | Ingest kept up except for the scan feed; queries did not. |

The 64-machine cluster had one machine of 8 cores and four of 3.

## First round: bottlenecks

**One packed layer ruined the sample.** A packed layer offers one key in 128, and the sampler used
that stride for all layers of the shard. With 64 shards that left about 1,300 keys to find a top 100,
so the bounds failed. Six local shards are large enough to hide this. Each kind of layer now has its
own stride. Full exchanges fell from 2.6 to 0.6 per second. The first guess, that summing 64 shards'
bounds was too loose in itself, was wrong: the same traffic in plain layers needed no full exchange
even with 400 shards.

**The bounds of a top 10 were marginal.** Offline, on a merged level-22 window in 30 shards, the
residual degree was 16,315 against a threshold of 16,983. Doubling the bucket margin and sizing
tables for at least 48 ranks lowered it to 9,562, and the estimated exchange from 393,000 to 21,000
entries. The first pass took about as long (293 and 275 ms). With 400 shards it removed the full
exchange, for 16 to 23% more time in that pass.

**A top 10 was evaluated beside the publisher's top 100.** The two requests had different keys, so
each new large window was evaluated twice. Evaluated packets rose from 11 to 16 times the ingest
rate. Wide cuts from level 24 up now always rank 100.

**Merge slots counted merges.** With 64 owners a merge has about 10,000 links and a node needs 480
per second. Each waits for threads several times, so two slots fell behind, and the linear search of
the queue made it worse. A merge now takes a share of a slot in proportion to its links. The 64-machine
run was not repeated, so the gain is unmeasured; the function is absent from later profiles.

**Messages cost more than bytes.** These machines tunnel their traffic in user space. Half as many
machines of twice the size, with deliveries coalesced for 2 ms per node, cut deliveries from 29,000
to 7,600 per second and the busy cores from 140 to 114, while answering four times as many queries.

**Every query waits for the slowest machine.** Machines that lost a core or more to other tenants
also had slow networks, and their feeds overflowed. The weight that a node measures at startup did
not predict this: the slowest of 64 machines needed 2.8 times the median CPU time for merging, yet
had measured 20% above average. The runs therefore used equal weights and dropped 12 of 42 machines.

## Second round: runs, in order

Small clusters had about two feeds per machine, so that a machine carried its full-size load.
All machines had 8 cores, and runs lasted 25 to 60 s unless stated. Faster collector and query
kernels arrived in between, and account for most of the fall in CPU time.

| Machines, feeds | Million/s | Changes before the run | ns | Worst p99 | Outcome |
|---|---|---|---|---|---|
| 9, 17 | 531 | None | 80 | Refusals | The scan fell 14 s behind. Scans read 0.9 bytes per packet from disk. |
| 9, 17 | 531, no scan | | 63 | 1.24 s | The slowest queries came in the first seconds. |
| 9, 17 | 531, no scan | 20 ms time slices for workers | 64 | 1.76 s | No gain |
| 9, 17 | 531, no scan | `SCHED_IDLE` workers, 8 event loops instead of 2 | 66 | 2.46 s | Cached answers took 32 ms instead of 85, but workers starved. |
| 9, 17 | 400 | The same; [followers split the scan](fast-feeds.md) | 85 | 1.78 s | |
| 9, 17 | 400 | Workers at nice 10, 4 event loops, a connection for deliveries, two record queues | 87 | 0.98 s | Timely |
| 16, 32 | 1,000 | Cached scan windows | 79 | Refusals | 80% busy |
| 16, 24 | 750 | No purging, more frames in flight, preallocation that did not work | 76 | 0.93 s | Timely |
| 16, 31 | 969 | Working preallocation | 61 | 0.95 s | Timely |
| 32, 64 | 2,000 | [Tiles follow the load, by copying](capacity-placement.md) | | Collapse | |
| 32, 64 | 2,000 | Balancing off | 61 | 1.39 s | The scan's machine could send only 290 MB/s. |
| 32, 64 | 2,000 | The scan on another machine | 61 | 1.38 s | Three leaders' commits averaged 170 to 580 ms, against 45. |
| 32, 64 | 2,000 | [Load shedding](load-shedding.md), moves without copying, overlapped window lookup | 56 | 1.09 s | Fine for 34 s. Then the fast machines' 8 GiB disks were nearly full. |
| 32, 64 | 2,000 for 120 s | Larger disks | 60 | Collapse | One machine lost 3.6 cores to other tenants. |
| 32 of 42, 64 | 2,000 for 120 s | Selected machines | 54 | 0.63 s | Valid |

## Second round: bottlenecks

**The first touch of memory.** Zeroing pages took 10 to 17% of the busy time while the layers grew to
7 GB per node, which is a fifth of a run and so decides its p99. `preallocated_memory` removed it
from the profile. Its first version gained nothing, for two reasons found by watching the resident
size. jemalloc purges an arena when its last thread exits, which returned half of the memory. And by
default it does not split a free extent for a request of less than 1/64 of its size, so the other
half was never used.

**Evaluations shared a connection with deliveries.** They waited behind up to 2 MiB on links of
40 MB/s. Deliveries now have their own connection. This was measured only together with the workers'
nice value, which is now 7.

**One scan frame emptied the record cache.** Inserting it shrank the whole cache to an eighth, so
nodes read their own recent frames from disk. With a separate queue for such records, disk reads fell
from 0.78 to 0.46 bytes per packet.

**Merged windows of levels 20 and 21 scanned the log for one feed.** Timers in each phase showed
644 slow loads, averaging 276 ms, against 143 of all other kinds: owners kept no level-20
windows of a scan. They now do while scans are a minority, and a comparable run had 26.

**The oracle took 12 minutes**, because it generated a large cut up to twelve times to fit in memory.
It now sums 128 slices before it keeps any, so one pass suffices. Counting slices in a direct-mapped
table and using fewer buckets took a 4-feed window from 43 to 23 CPU seconds. A full check took
5.5 minutes on one slow machine, and takes under 2 on about ten with `--check-share`.

**After a failover, a collector resent all its frames at once.** With 48 in flight, the oldest could
arrive last. Acknowledgements paused for 1.3, 2.6 and 1.2 s after a power loss, a pause and a
partition, and the last two overflowed a buffer. With only the oldest eight retried, one run each on
other machines gave 1.2, 1.4 and 1.1 s and no overflow.

## Not built

| Idea | Why not |
|---|---|
| Splitting at level 22 | It would save about a tenth of the network bytes, but levels 20 and 21 would then be scanned from the log. |
| Deliveries that refer to links of earlier windows | Estimated at 2.6 ns saved for 1.5 ns spent |
| Fewer messages | The tunnel costs 7.7 to 8.5 ns per byte with our traffic and about 6 with bulk transfers, so little of it is per message. |

At 2 billion packets/s, 130 to 151 cores are busy. The tunnel takes about 40 of them, and TCP and TLS
in the nodes about 25. Queries need a third of the cores idle, so 160 cores cannot carry the load on
this network.

## Second round: final figures

The large runs used the fastest of 42 machines unless stated. In the two unselected runs, other tenants
took 3.6 and 2.3 of one machine's eight cores.

| Machines × cores | Million/s | CPU per packet | Busy | Worst query p99 | Slowest seal to answer | Largest backlog | Commit | Result |
|---|---|---|---|---|---|---|---|---|
| Limit | | | | 1 s | 5 s | 2 s | | |
| 4 × 4 | 32 | 172 ns | 50% | 0.47 s | 2.2 s | 0.59 s | `5b5c960` ¹ | Valid to level 25 ² |
| 4 × 4 | 40 | 164 ns | 59% | 1.59 s | 8.6 s | 0.70 s | `6359158` | Invalid |
| 8 × 8 | 300 | 80 ns | 51% | 0.82 s | 2.9 s | 1.14 s | `6359158` | Valid |
| 8 × 8 | 350 | 70 ns | 54% | 0.75 s | 2.3 s | 1.47 s | `5b5c960` | Valid |
| 8 × 8 | 400 | 76 ns | 64% | 2.01 s | 6.7 s | 2.62 s | `5b5c960` | Invalid |
| 8 × 8 | 400 | 75 ns | 69% | Refusals | 10 s | 3.66 s | `5b5c960` | Invalid |
| 16 × 8 | 1,000 | 51 ns | 55% | 0.76 s | 2.7 s | 1.33 s | `5b5c960` | Valid |
| 24 × 8 | 2,000 | 48 ns | 67% | 0.93 s | 2.0 s | 2.15 s | `fa8fade` | Invalid |
| 26 × 8 | 2,000 | 51 ns | 66% | 0.83 s | 1.8 s | 2.17 s | `5b5c960` | Invalid |
| 26 × 8 | 2,000 | 50 ns | 65% | 1.00 s | 3.7 s | 2.11 s | `c0c8d5b` | Invalid |
| 26 × 8 | 2,000 | 48 ns | 63% | 0.65 s | 2.0 s | 1.46 s | `fa8fade` | **Valid** |
| 28 × 8 | 2,000 | 52 ns | 64% | 0.74 s | 1.9 s | 3.88 s | `6359158` | Invalid |
| 32 × 8 | 2,000 | 54 ns | 59% | 0.63 s | 2.1 s | 1.96 s | `6359158` | **Valid** |
| 32 × 8 | 2,000 | 49 ns | 54% | 0.43 s | 0.9 s | 0.85 s | `fa8fade` | **Valid** |
| 32 × 8, feed rates spread 8:1 ³ | 2,000 | 48 ns | 54% | 0.54 s | 4.1 s | 1.69 s | `5b5c960` | **Valid** |
| 32 × 8, unselected | 2,000 | 60 ns | 61% | Refusals | Never | Overflow | `701bf33` | Invalid |
| 32 × 8, unselected | 2,000 | 64 ns | 63% | Refusals | Never | Overflow | `fa8fade` | Invalid |

¹ Builds named `5b5c960` and `c0c8d5b` were development versions just before those commits. The runs
of `fa8fade` used a second set of 42 machines.
² Too short for a larger window.
³ `--rate-spread 8`, with the scan on feed 27, which has about the mean rate.

Faults at 1.6 billion packets/s on 32 selected machines:

| Event | Longest gap in acknowledgements | Slowest acknowledgement | Slowest seal to answer | Slowest query | Commit |
|---|---|---|---|---|---|
| Target | 1 s | 2 s | 5 s | | |
| Power loss | 1.2 s | 1.5 s | 4.2 s | 3.3 s | `fa8fade` |
| Pause of 10 s | 1.4 s | 1.9 s | 4.0 s | 3.4 s | `fa8fade` |
| Partition of 10 s | 1.1 s | 1.5 s | 3.5 s | 4.0 s | `fa8fade` |
| Disk limited to 20 operations and 5 MiB per second, for 20 s | 1.2 s | 1.4 s | 1.7 s | 1.6 s | `5b5c960` |
| 32 nodes grow to 40 | 0.4 s | 0.6 s | 1.2 s | 1.6 s | `5b5c960` |

## Third round: unselected machines

The changes are in [capacity-placement.md](capacity-placement.md#why-one-slow-machine-collapsed-the-cluster) and
[failure-detection.md](failure-detection.md#the-first-acknowledgement-after-a-failure). Two of four final runs
at 2 billion were valid, and none collapsed. No machine in them lost more than 0.9 cores or became
overloaded, so they were easier than the second round's two, and do not show that those would now survive.

Both misses were the scan feed. Its machine retransmitted 58 and 64 segments per second in them, and 39 in
both valid runs. Reading dedicated nodes last did not lower its steady 316 MB/s, which is nearly all
replication. It did end its stalls during rebuilds: its slowest acknowledgement was 0.7 to 0.9 s in three
fault runs, against 4.2 s before on other machines. Having one follower forward to the other would halve
the leader's bytes; that was not built.

After the power loss, one feed resumed within 0.9 s and then paused twice more, for 0.7 and 0.8 s, during
the rebuild. Its backlog reached 2.5 s. Rebuild traffic has no lower priority on the network.
