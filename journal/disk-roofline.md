# The disk under `reference`

## Problem

`reference` was valid at 250 million packets/s and failed at 320 with the disk fully busy at about 400 MB/s, although
ROOFLINE.md has 0.9 to 1.5 GB/s. The question was whether the part store or the disk is at fault.

All figures are from one 32-core Zen 5 virtual machine, with ext4 without a journal on one virtio queue. Five other
engineers shared it at load averages of 20 to 60, so wall times vary by a third. Counts of requests do not.

## Roofline

`fio`, six writers, `O_DIRECT`, one run each, in MB/s:

| Write | New blocks, `fdatasync` | Written blocks, `fdatasync` | New blocks, no sync |
|---|---|---|---|
| 4 KiB | 24 | 42 | |
| 128 KiB | 329 | 440 | 867 |
| 512 KiB | 727 | 933 | 925 |
| 2 MiB | 871 | 1,056 | 695 |

24 GiB of new blocks in writes of 2 MiB took 875 MB/s, and no 2 s period was below 588. So this host does not have the
400 MB/s limit that [segment-reuse.md](segment-reuse.md) found on a Zen 3 host after 13 to 21 GB. The failed runs were on
an AVX2 machine too, and slowed after 35 to 40 s, which matches that limit. No change of the write pattern can lift it.

## What the store sent

A block trace of 10 s at 200 million packets/s showed 8,909 syncs, 13,790 writes of metadata and 13,600 data writes of at most 16 KiB, against
3,700 larger ones that held 97% of the bytes. Part writes averaged 0.75 MB. The writes and syncs took 2.4% of all CPU time, so the cost is the device's time.

The same mixture in `fio`: six part writers beside 48 logs with 625 syncs of 4 KiB per second, as at 450 million packets/s.

| Part write | Logs write new blocks | Logs overwrite |
|---|---|---|
| 512 KiB | 518, 704 | 717, 792 |
| 2 MiB | 832, 543 | 1,047, 574 |

The last pair ran while other work slowed the disk. 450 million packets/s need about 650 MB/s.

## Options

| Option | Outcome |
|---|---|
| A fixed interval of 16 ms between part writes | Rejected: a client with one frame in flight would wait for nobody, twice per frame. |
| **1 ms per other active feed, up to 16 ms** | Chosen. At 2,400 parts/s: 662 syncs instead of 1,936 to 2,468, 1.7 instead of 2.6 CPU seconds (on different days), median latency 11 instead of 3 to 4 ms. |
| **Small appends write up to 128 KiB of zeros ahead** | Chosen. Alone, in `fio` at 50 syncs/s per file: 15% fewer block requests and syncs of 0.9 and 1.3 instead of 1.4 and 1.6 ms. Feeds of 10,000 packets/s write 8% more bytes. |
| **Consecutive tiles per owner** | Chosen. Tiles had been dealt in rotation, so the runs in a frame's parts, receipts and manifest took 8 kB each time, and `decode_tile_runs` 0.3 to 0.5% of all CPU time, on the event loops. |
| Groups of 4 + 2 on six nodes, by halving each part | Not built: 10% fewer bytes, but no node left for a late part. |
| One sync for the parts and all logs of a node | Not built: separate files need a sync each. |

The first two together left 5,427 syncs and 8,538 metadata writes in the same trace. The machine was overloaded in that run, which also
merges writes.

Wrong guess: that overwriting would remove the metadata write from each sync. Without a journal, ext4 also writes the inode for its
new modification time. The 4 KiB row above overstates the gain, because at thousands of writes per second that time rarely changes.

Wrong guess: that system time came from the store. In a run of 12 s, zeroing new pages took 14% of all CPU time, socket calls 7% and the disk 2%.

## Raw batches

With parts, a frame of an HTTP connection is built, written and then committed, and only one was in flight. The next frame is now
built during the commit if a block's worth of batches is waiting. Batches of 2^17 headers, 32 in flight, million headers/s:

| Alternating runs | 0.1.0 | This release |
|---|---|---|
| Before | 90, 80, 68 | 85, 55, 50 |
| With the write interval only | The same runs | 78, 59, 47 |
| Building ahead, on a busier machine | 54, 49, 50 | 66, 62, 75 |

I had expected the 4 ms interval to be the cause. It was not.

## `reference` at 450 million packets/s

Three alternating runs on an idle AVX2 machine of 32 vCPUs, with `7d47aff`. None was valid.

| Version | Million packets/s | ns per packet | Disk bytes per packet | MB/s in periods of 5 s |
|---|---|---|---|---|
| This release | 403, 450, 333 | 62, 57, 72 | 1.48, 1.31, 1.61 | 560 to 569 for 20 to 25 s, then as low as 430, and up to 865 afterward |
| 0.1.0 | 298, 331, 353 | 94, 73, 66 | 2.1 | 329 to 1,293 |

The store kept up at 1.26 bytes per packet until about 15 GB were written, and then the host's limit appeared in every run. At 430 MB/s it allows 340 million packets/s.

The stall also raised the bytes per packet. From the code: a node refused parts above a backlog of 64 MiB, its writers tried other nodes, and with fewer than three left they sent
whole frames, in three copies. The limit is now a quarter of the budget, which holds all writers' windows, and a write has at most 8 MiB so that receipts arrive evenly.
That change was not timed at 450 million.

With that change (`8c2e0a8`), 360 million packets/s were valid in three of three runs, at 53 ns and 1.24 disk bytes per packet. 0.1.0 was valid in none of the
alternating runs. That host slowed only to about 500 MB/s. Rates between 360 and 450 million were not tried.

## Other shapes

Both versions ran at the same time on the busy machine, for 15 s, with `1665911`. CPU time relative to 0.1.0 in each of three pairs:

| Shape | Change |
|---|---|
| 1 node, 20 million packets/s | +1%, +6%, -2% |
| 3 nodes, 20 million packets/s | +6%, +2%, +5% |
| 16 feeds of 10,000 packets/s | +3%, +4%, +6% |
| 64 feeds, 12 million packets/s | +4%, 0%, +9% |
| `raw`, 50 million packets/s, two pairs | +11%, +11% |

Single-header batches, in alternating runs, were too noisy to rank: 417, 425 and 545 per second against 441, 487 and 305 with one in flight, and 32, 26 and 33 thousand against 29, 22 and 50 thousand with 256.
