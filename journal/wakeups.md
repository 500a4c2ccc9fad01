# What a node's event loops spend, and the cost of waking threads

## Problem

Network, disk, other threads and etcd took 10 ns per packet in `reference` and 16 in `exchange`. The aim was half of each. **It was
missed**: the changes that were kept save about a tenth.

All figures are from a Zen 5 virtual machine that eight engineers shared, at load averages of 40 to 130, on 2 or 8 of its cores. It has no
performance counters. Neither `reference` at 300 million packets/s nor `exchange` was run. CPU times are in thousandths of a core, from
`/proc/PID/task/*/schedstat`, and a wakeup is a time slice there. "Side by side" means that the clusters ran at the same time on the same cores with
one seed, which cancels most of the host's noise, but distorts latencies.

## Profile

`perf record -e cpu-clock` for 5 s at 60 million packets/s. Shares of the event loops' time:

| | 6 nodes of one loop, 16 feeds, 300 analysts | 28 nodes of five loops, 4 feeds, 12 analysts, TLS |
|---|---|---|
| Cores | 1.5 | 2.9 |
| Calls served per second | 5,600 | 6,200 |
| Per call, both ends and handlers | 270 µs | 470 µs |
| Kernel | 30% | 29% |
| Our code | 23% | 18% |
| Asio | 15% | 11% |
| jemalloc | 9% | 8% |
| C library | 6% | 9% |
| Protocol Buffers | 6% | 4% |
| OpenSSL | 1% | 14% |

No function of ours has over 1%. A third of the first cluster's calls are leadership probes, 15% part writes, 14% evaluations and 12% `log.leader`.

The floor is far lower. With 16 calls in flight a small TLS call takes 11 µs and one of 30 KiB 50 µs ([send-window.md](send-window.md)). Bytes cost 0.4 ns
without TLS and 1.4 with it, which is 0.6 and 1.9 ns per packet. The 61,000 calls per second of `exchange` would add 0.3 ns per packet at that price, so its floor is about 2.2 ns.

The rest is paid per wakeup. Every loop took 85 to 150 µs per wakeup in most runs, even the control loop, which only answers heartbeats. A thread that
merely polls takes 40 to 50 µs. The likely cause is that code and data have left the caches since the thread last ran, but without counters that is an inference.
It predicts what the options showed: removing a wakeup gains, and making a step cheaper does not.

## Options

| Option | Measurement | Outcome |
|---|---|---|
| Probes on a connection of the log's own loop | Side by side, 5 nodes, 30 analysts, one run: loops 334 and 297, wakeups 3,913 and 3,166 | Kept |
| Evaluation calls on a connection of the shards' loop | Side by side, 6 nodes, TLS, three runs: loops 623, 594, 563 and 601, 582, 550; wakeups 5,705, 5,607, 5,163 and 5,291, 4,975, 4,797. Nothing where cuts are evaluated on one node. | Kept. A full exchange stays on a bulk connection. |
| Wake the worker that became idle last; resume a waiter of the same loop directly | Measured together, side by side, 6 nodes: workers 775, 841, 667 before and 723, 820, 625 after; loops 625, 639, 607 and 604, 645, 578. No change at 1 million packets/s (one run). | Kept |
| A large part wakes its loop once, when it is durable, and not also after validation | Removes one wakeup per part of 64 KiB or more. Not timed by itself. | Kept |
| All services on the query loop | Below | Removed |
| One loop per node | Side by side, 8 nodes, TLS, one run: loops 793 and 627, wakeups 7,965 and 3,401 | Not the default: a node at the full rate needs more than one core for them |
| Two general loops instead of four | One run, 5 nodes, 32 feeds: general loops 435 and 388 | Not changed on one run |
| Poll the general loops only every 4 ms while they are busy | Side by side, 5 nodes, 32 feeds, 36 million packets/s: 522, 610 and 522, 552. Wakeups fell by 7 to 9%. | Dropped: it delays every part |
| Code in huge pages, by linking with `max-page-size` of 2 MiB | 12 MiB were mapped so. Per wakeup of a general loop, 117 and 114 µs; on 2 cores 100 and 93. | Dropped: within the noise |
| That, with jemalloc, Protocol Buffers, Boost.JSON and libstdc++ linked statically | 110 µs; loops 797 and 775 | Dropped |
| Coroutine frames and handlers from `operator new` instead of Asio's cache over `aligned_alloc` | Side by side, three runs: loops 258, 249, 237 and 262, 246, 242 | Dropped |
| `GOMAXPROCS=1` for etcd | Three members: 203 and 171, but 186 with 32 | Dropped: within the noise |

Huge pages for code were the first guess, because the profile is flat and paging is nested. Asio's allocator was the second.

The two new connections per pair of nodes open on first use. Probes go only from a leader to its members.

## The kept changes together

`reference` with 6 nodes of two general loops and three workers, 48 million packets/s for 12 s on 8 cores, without the oracle. Three alternating runs on three seeds, against `9cf2d778`:

| | Before | After |
|---|---|---|
| General and query loops | 1,564, 1,698, 1,647 | 1,458, 1,438, 1,474 |
| Their wakeups per second | 14,600, 14,400, 14,800 | 11,100, 11,100, 11,000 |
| Loops, disk threads and etcd | 1,957, 2,139, 2,081 | 1,843, 1,834, 1,891 |
| Prefaulting, which depends on the host | 72, 72, 70 | 179, 78, 118 |
| Workers | 1,711, 1,898, 1,922 | 1,677, 1,462, 1,725 |
| All processes, ns per packet | 110, 116, 116 | 104, 106, 107 |
| Acknowledgement p99, ms | 339, 341, 446 | 346, 336, 334 |
| `newest_merged` p99, ms | 82, 57, 231 | 91, 68, 101 |
| `open_merged` p99, ms | 701, 1,076, 1,242 | 536, 782, 1,017 |

Side by side with TLS, 6 nodes and 12 million packets/s, the loops took 638, 612 and 630 before, and 601, 582 and 550 after. Most of these costs
are per query or per second, so the gain per packet shrinks as the rate rises.

## All services on the query loop

Each service takes the next general loop, and so does each bulk connection, so one call can wake six threads. The commit "Run the services of a node on the
query loop" (`b44e7037`) put the log, ingest, parts, tiles, shards and their connections on one loop. The next commit removes it. Alternating runs on 8 cores, which
include the worker and waiter changes:

| | Before | After |
|---|---|---|
| `reference`, 48 million packets/s: loops | 1,486, 1,482, 1,563 | 1,307, 1,271, 1,397 |
| Their wakeups per second | 12,700, 13,100, 13,000 | 7,300, 7,300, 7,700 |
| Stored summaries: median, ms | 0.84, 0.73, 0.88 | 1.11, 1.49, 1.13 |
| Stored summaries: p99, ms | 20, 20, 34 | 342, 30, 16 |
| Acknowledgement p99, ms | 350, 317, 339 | 565, 371, 323 |
| 16 nodes, TLS, 40 million: loops | 1,632, 1,643, 1,864 | 1,910, 1,530; the third run was cut off |
| Stored summaries: p99, ms | 20, 21, 11 | 718, 41 |
| Worst query p99, ms | 347, 492, 402 | 1,702, 460 |

It removes 43% of the wakeups but only 12% of the loops' time, about 3% of all CPU time at this rate. Cached answers wait behind everything else, and two of five runs had a stall
that no run of the old code had. Higher latency was ruled out, so it went.

## Not built

- TLS records without libssl. About four fifths of OpenSSL's share appear to be its layers and not AES, so it would save up to a tenth of the loops' time, for our own security code.
- Probes batched per peer. Those of one loop turn already share a write and a wakeup.
- Commit notices inside part writes. They come from the leader and parts from the collector, so a notice would need a signature.
- `log.leader` on the log's loop. Its callers are on the query loop, so the wakeups would move to their end, at one more connection per node and leader.
- Fewer `statvfs` calls: three per part, but 0.7% of the loops' time.
