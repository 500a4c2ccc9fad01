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
