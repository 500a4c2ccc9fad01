# Rollups, reports and prefix peaks

## Problem

At 2 billion packets/s, a query of the last 50 s took 8.5 s, and there was no daily report. Links grow almost linearly with time, so larger layers would not help.
A flood over a /20 that was 68% of all traffic raised no alert, because every stored peak was of one address. The budget was 2 ns per packet and 5 GB per day.

## Where the rankings come from

| Option | Verdict |
|---|---|
| The top 100 of the peaks' evaluation | Free, but it has no feeds and no prefixes. |
| One exact evaluation per feed and prefix length | Not built. Eight passes of the 0.75 ns that [the peaks](history-peaks.md) take, 260 distributed evaluations per interval, and a full exchange for each flat one. |
| The feeds' rankings once a minute | Not built. A scan's layers are evicted by then, and a successor would read a minute again during a failover. |
| **One pass per interval that yields bounds for all rankings** | Chosen |

The pass runs beside the peaks' evaluation of the same cut. That shares the partial windows at the cut's ends: decoded part bytes were 0.19 per packet with and without it.

Link counts by prefix need a sum over feeds without duplicates, so prefix peaks have packets and bytes only.

## The kernel

`rollup_benchmark`, ns per stored link, one run each on a loaded machine:

| Kernel | `backbone` | `scan` |
|---|---|---|
| Add adjacent sources, cache destinations, radix sort, reduce to each prefix length | 18.3 | 28.2 |
| First sum by /16, and give only the 512 largest and the watched prefixes to the above | 5.8 | 3.0 |

The first is commit "Add rollups". I had estimated 12 ns for it. The second row also uses `reduce_links` for the sources, compacts evictions in a loop of their own, and has jobs of 2^19
links instead of 2^17; I did not separate those three. With jobs of 2^18 it takes 7.4 ns.

## Tight bounds

An address's links are spread over jobs and shards, and each that does not list it adds its bound to the error. A second round trip would need a session on every shard.
The request instead names the addresses that the previous interval ranked, and shards count those exactly.

A wrong guess: I first kept the entries with the highest upper bounds, as Space-Saving does. Unknown addresses with large errors then displaced exact ones, also from the watch list.
Keeping the highest values raised the positions of a top 100 that match the exact one from 45 and 52 (sources, destinations) to 48 and 60. Scanning the first interval again
raised them to 66 and 77, and the top 10 from an error of 3.5% to exact. One run of 20 s each, with different seeds.

The bound on unlisted addresses is then 0.15% of an interval's packets. A top 100 is therefore not provable on this traffic, and a sender has that error for the part of a period before it was large.

With 64 feeds, that bound is as large as the tenth sender, so one that fell below an interval's 128 entries ruined the hour. The largest addresses of the last hour are now stored even while they are small.
A throwaway program ran the kernel and the merges as one shard on 2^16 packets per feed and interval, sampled across an hour at 31 million packets/s. The largest `max_error` of the top 10 senders of 64 feeds, for seeds 1, 2 and 3:

| Addresses of the last hour | Error |
|---|---|
| 0 | 13.4% (seed 1 only) |
| 24 | 3.93%, 0.99%, 0.17% |
| **80** | 0.09%, 0.08%, 0.12% |

No real hour was run. In real runs of 70 and 120 s with 64 slow feeds, the top 10 had an entry with an error of 48%, probably a large flow that began during the run.

## Cost

Six nodes on 8 cores, `simulate` without analysts, `trafmat_rollup_scan_cpu_seconds_total` in ns per packet:

| Feeds | Runs |
|---|---|
| 16 at 100 million/s in all, for 20 s | 1.33, 1.20, 1.23, 1.61 |
| 64 at 40 million/s; at 25 million/s | 2.18; 2.84 |

It omits the merges of rankings after the jobs, and is twice the microbenchmark; I did not find out why. The nodes' total was 22.7 and 27.7 ns with rollups, and 23.4 and 21.3 without, which that machine could not resolve.
Only the last run has the addresses of the last hour, and it has 24.

## Storage

| Option | Verdict |
|---|---|
| In the publisher's records | Atomic with its cursors. But a log is truncated only at its front, so rollups would expire with the summaries, and each frontier search would read 100 kB more. |
| There, with old days copied forward | A cluster that is stopped for longer than the retention loses them at its start. |
| **A log of its own, with its own cursors** | Chosen. It shares the code that cuts intervals, and the summary cache evaluates the peaks once for both. |

The peak index needs a second index for late intervals and a link for each clock step. Here a period may have any number of rollups, so both are ordinary leaves.

Intervals are about nine tenths of the bytes, and cannot expire before the days do. A second log for them would fix that.

The feeds' rankings are in other records than the head, so a report of all feeds or of one reads two small records per rollup.

## What failed

Nodes crashed when a report met a failover. `Report` was also a structure of the benchmark, and the linker merged the two `Result<Report>::error()`, which only the retry path called.
