# When freed memory returns to the system

## Problem

In `reference` at 300 million packets/s, the nodes spent 12 of their 42 ns per packet in the kernel.
jemalloc returned freed pages after 5 to 8 s, in units of 4 KiB. Each such call splits a huge page, and
the range is refilled with small pages. The machine's counters showed it:

| Seconds into the run | 10 | 28 | 40 | 56 |
|---|---|---|---|---|
| Anonymous memory, GiB | 12.5 | 31.9 | 35.1 | 35.9 |
| In huge pages, GiB | 8.4 | 16.8 | 10.0 | 6.7 |

Small pages cost TLB misses, which nested paging makes slow, and they
[halve the disk's throughput](segment-reuse.md).

## Options

| Option | Outcome |
|---|---|
| A longer decay time | Tried earlier ([whole-system-tuning.md](whole-system-tuning.md)); it only delays the splits. |
| Extent hooks that return only whole huge pages | Not built: the remainders would never be returned, which breaks `memory_limit`. |
| Return nothing until the load drops or the limit is near | Chosen |

One run each on a Zen 5 machine. Other work took 8.5 cores in the first and 4 in the second, and the
second also reuses segment files, so this overstates the gain.

| | Decay, 300 million/s | No decay, 320 million/s |
|---|---|---|
| Share of memory in huge pages at the end | 19% | 94% |
| Huge page faults per second, after 32 s | 310 to 580 | 12 to 50 |
| Collectors, ns per packet | 27 | 20 |
| All processes, ns per packet | 71 | 58 |
| Timing conditions | Missed | Met |

Without decay, jemalloc 5.3's background thread sleeps indefinitely and frees keep waking it. Its wakeups
took 1% of the profile, and signalling it more, so it is now off. Thread caches for allocations up to 1 MiB
took jemalloc from 3.1% to 2.8% of the profile, which does not justify their memory.

## What remains

This virtual machine returns pages to its host once they have been free for 2 s. Touching such memory takes
3 to 4.6 CPU seconds per GiB, against 0.1 to 0.3 for recently used memory. The caches grow by about 4.3
bytes per packet for the first 24 s of a run, which costs about 15 ns per packet during that time. All of
the run's queries above 510 ms were in its first 15 s. `preallocated_memory` moves this cost to the start of
the node. It is not the default, because an idle cluster would then hold all of its memory.

## Making the default usable

With defaults, `reference` at 320 million packets/s had a query p99 of 1.4 to 3.4 s, all of it in the first 16 s.
Page zeroing took 118 CPU seconds in workers and 43 in event loops. A test program showed that the host
limits the rate as well: 0.3 GiB/s on one thread, 1.3 on six and 2.5 on 32, at 3.4, 4.4 and 8 CPU seconds per
GiB. The nodes needed 1.5 GiB/s.

| Option | Outcome |
|---|---|
| Limit superseded layers to 5% of the budget | Chosen. Peaks of 27 instead of 33 GB at 320 million packets/s, and 18.3 to 18.7 instead of 21.4 to 21.6 at 200 million. |
| A thread per arena that faults in pages 1 s ahead | Chosen. It took 100 CPU seconds of zeroing and left 10 to the workers. It saves no CPU time. |
| That thread at nice 19 | Dropped unmeasured: it takes the allocator's locks to read the heap's size. |
| Pack all layers | Not built: an estimated 6 GB less, for over 1 ns per packet. |
| Extent hooks instead of one reserved extent | Not built: more code for the same information. |

The first change has a price, because older windows of levels 22 to 24 are decoded from level 20. The estimate was
1.8 ns per packet. On the idle Zen 3 machine with warm memory, both changes and those in
[query-loop.md](query-loop.md) together took 63, 60 and 62 ns against 62, 58 and 60.

Without other load, a run of 32 s at 305 million on the Zen 5 machine then had a query p99 of 19 to 139 ms, at 58 ns
per packet. With 12 cores of other load it had 0.4 to 1.2 s. Two runs at 320 million, with 12 and over 20 cores of
other load, had 6 s and refusals.

The first version ended a period of growth after 10 s. In `scan-memory` the heap can pause for longer between
large seals, so the last burst counts as fast growth and pages are prefaulted at the peak. The timeout is now one
minute; [flat-traffic.md](flat-traffic.md) has the figures. Memory that was returned after a drop in load is
not prefaulted again.

## Headroom of the smallest node

A 192 MiB node that received the largest batch and a query peaked at 201 MiB in one test run. Repeating
the steps showed an old, rare excursion during the first query, not a regression. Freed pages were
kept up to 144 MiB, and one frame of random pairs takes about 20 MiB.

| Freed pages are returned at | Runs | Highest peaks, MiB |
|---|---|---|
| 48 MiB below the limit | 240, on three commits | 191, 187, 182, 174 |
| 96 MiB below the limit (chosen) | 96 | 164, 164, 162, 162 |

Limits of 768 MiB and more already had that headroom. The additional page faults of smaller nodes
were not timed.

## Page faults of the smallest nodes

`cea6bb3` then made nodes below 384 MiB return every freed page at once. jemalloc can instead return only free extents above a size.
Page faults are of 64 nodes of 192 MiB under 4 million packets/s for 12 s, one run each; release 0.1.0 had 0.34 million. Peaks are of the largest
batch and two queries.

| Returned at once | Page faults, millions | Runs | Highest peaks, MiB |
|---|---|---|---|
| Everything | 2.08 | 15 | 156, 154, 154 |
| Extents from 1 MiB (chosen) | 0.70 | 30 | 159, 157, 156 |
| Extents from 8 MiB | 0.66 | 30 | 179, 160, 159 |
