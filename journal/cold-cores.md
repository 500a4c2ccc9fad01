# What remains outside evaluation: cold cores and new pages

## Problem

The aim was to halve everything but evaluation. [Larger frames](frame-size.md) gave most of what was gained, and **the aim was missed**. This entry has the profile, and the
smaller options.

The machine was a shared Zen 5 without performance counters. Its speed varies by 30%, so most comparisons are *side by side*: two or three clusters with one seed ran at once on the same 8 cores,
each at 25 to 38 million packets/s. The threads' times then repeat within about 4%. Costs per second weigh five times more there than at 200 million.

## Why the running system is slower than its microbenchmarks

The builder is not much slower. It takes 6.4 to 8.5 ns per packet in `time_feed`, and 8.5 to 9 in `reference`. The rest had been unpaired frames, the generator's thread and sending.

Event loops are. [wakeups.md](wakeups.md) inferred cold caches, and a probe confirms it. It follows 500 pointers, in ns each:

| Distance between them | Without a pause | After sleeping for 1 ms |
|---|---|---|
| 192 bytes | 1.2, 1.5 | 40, 79 |
| 4 KiB | 4.4, 2.2 | 107, 101 |
| 32 KiB | 3.9, 5.0 | 236, 206 |

The second figures are with huge pages, which do not help. A virtual processor that halts comes back without its caches and translations. So a wakeup costs about 45 µs before it does
any work, and a loop's usual one 150 µs. Code that has just run is nearly free, such as the half of all reads that return `EAGAIN`.

Of the loops' time, the kernel has 38%, our handlers 35%, Asio 17% and Protocol Buffers 6%. These were the causes of their wakeups, at 87 million packets/s with 130 analysts and three loops per node:

| Cause | Per second |
|---|---|
| A socket | 3,700 |
| A worker's job has ended; mostly the phases of evaluations | 1,500 |
| A timer; mostly hedges that were not needed | 1,200 |
| `log.leader` passes from the query loop to the log's, and back | 1,000 |
| Other steps between loops | 1,200 |

## Options

Times are ns per packet.

| Option | Measurement | Outcome |
|---|---|---|
| `log.leader` on a connection of the log's loop; parity checked on the loop; the disk's timer armed without a wakeup | Together, two pairs: loop wakeups 5,720 and 6,120 to 5,350 and 5,400; loops 14.1 and 17.6 to 14.1 and 16.5 | Kept |
| `GOMAXPROCS=1` for the etcd members of `up` | 5.7, 7.5, 6.8 to 4.1, 5.4, 5.2. With 2: 6.6 and 6.4 in the last two. | Kept up to 16 nodes |
| The prefault threads poll every 60 ms instead of 20 | 1.9, 1.6, 1.6 to 0.6, 0.6, 0.7, of which little was page faults | Kept |
| A reused HMAC context for receipts | It had 2% of the loops' profile. Not timed. | Kept |
| Size a decoded layer by its first group, so that it needs no shrinking copy | Validation in `time_feed`: 0.77, 0.67 to 0.74, 0.64 | Kept |
| Decode a block of two windows into their sum | Level-21 reads were a quarter of all decoding for queries. The workers' total did not change measurably. | Kept |
| Insert a frame's last packets into their window on the loop | Four pairs on a busy machine: merges 0.3 to 0.6 less. Loops and workers together: 28.1, 27.8, 24.7, 28.4 to 31.5, 25.7, 23.9, 28.8. | Kept for clusters with small parts; no gain is proven |
| Profile-guided optimization, with hot functions in their own section | Two pairs: loops 15.8, 14.7 to 14.7, 13.4; collectors 13.3, 12.8 to 12.9, 12.4; all 68.9, 63.2 to 67.3, 61.9 | Dropped: 2% for a 4 MB profile that every change outdates |
| jemalloc's thread caches up to 512 KiB or 2 MiB, without its page of padding | Three runs: loops 0 to 9% less, workers from 5% less to 5% more | Dropped: small nodes cannot spare the memory |
| One loop per node instead of three or five | 12.3 against 14.6 and 14.5 | As before, not the default |
| Group the loads of the bucket pointers before their stores | Isolated, per element: 0.82 to 0.78 with 256 buckets; 1.46 to 1.54 with 8 | Dropped |

Profile-guided optimization was the main guess, since the cost is cache misses in a flat profile. Most of them are evidently in the kernel and in data. It used
`-fprofile-generate`, a thread that called `__llvm_profile_dump`, and a hot threshold of 100 executions.

With AVX2 instead of AVX-512, except for AES, the builder takes 7.4 instead of 6.3 ns, and validation 1.0 instead of 0.65. The largest ratios are the header scan (2.3) and the column
encoder (2.1), which together lose 0.5 ns. Counting statuses only in vectors with an invalid header gained 0.1 ns with AVX2 and lost 0.05 with AVX-512, so it was dropped.

## New pages

Zeroing pages took 3 to 12 ns per packet in runs of 20 to 30 s of `reference`, and 6 to 30 in `scanner`. The nodes keep 4.1 bytes per backbone packet until retention ends: 2.5 in layers and their
standby copies, 0.75 in cached parts, and the rest in other caches and the allocator. The first touch of a byte costs about 3.3 ns here, once per process.

| Not built | Estimated gain in 60 s at 200 million packets/s |
|---|---|
| Standbys keep layers encoded until they need them | 0.8 ns, for a slower first answer after a failure |
| Push packed layers instead of encoding them | 0.9 ns on one machine, but a loss between machines, for 70% more bytes |
| Counts of packed layers with exceptions | 0.25 ns |

## All changes together

`reference --rate 200M` for 20 s on 16 cores, alternating, without the oracle. The new build also has other work on evaluation. Other jobs used the same cores: in the last two pairs both builds had query p99s of 6 to 10 s and refusals,
and the old collectors were behind, so their frames already had two windows. In the first pair the worst p99 of two merged classes rose from 0.41 to 1.21 s. None of the runs is valid.

| ns per packet | `2d2e39ac` | After |
|---|---|---|
| Collectors, with the generator's 1.5 | 10.5, 8.5, 8.9 | 8.4, 8.6, 8.1 |
| Validation and merges | 2.5, 2.0, 2.0 | 1.8, 2.2, 1.8 |
| Nodes' loops and disk threads, and etcd | 8.6, 7.4, 7.8 | 6.4, 6.5, 6.2 |
| Prefaulting | 6.8, 7.1, 7.1 | 4.8, 3.4, 5.6 |
| All processes | 42.2, 39.5, 40.8 | 32.9, 30.9, 31.2 |

## A scan's collector

One feed at 31.25 million packets/s for 10 s, with the collector confined to three cores, without TLS: `scan` took 0.80 and 0.92 cores and `flood` 0.93. The oldest unacknowledged header was at most 0.35 s old.
So no work moves to the nodes. Between machines, such a collector has taken about 2 cores with TLS and the network; that was not repeated.
