# Scaling out to separate machines

## Problem

The goal was a valid `exchange` run at 2 billion packets/s on at most 256 cores. Nothing had run at
speed on more than one machine. The result is 1 billion; [docs/scaling.md](../docs/scaling.md) has
the final figures. Time allowed one run per step, so most steps combine several changes, and only
the counters can be attributed to a single one.

## Runs, in order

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

## Bottlenecks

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
This is not solved. It needs tiles that move by observed latency, at window boundaries so that
nothing is rebuilt, or a second owner per tile to hedge with.

## What stands between 1.3 and 2 billion

- At 1.3 billion, slow queries cluster in the first 15 s, while the nodes touch new memory.
  Touching it at startup was not tried.
- At 2 billion, 6 of 8 cores are busy on average, and all feeds seal together, so each frontier's
  evaluations queue behind the merges. Tunnels and the hypervisor's memory monitor take a fifth of
  the busy time.
- The scan feed needs about 500 MB/s from one machine, which is the low end of what one can send.
