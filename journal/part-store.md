# How a node stores parts

## Problem

At 2 billion packets/s on 32 nodes, a node takes about 2,400 parts/s of 8 KB to 1 MB from 64 feeds, and each
acknowledgement waits for the slowest of 40 such writes. A write with its `fdatasync` costs 0.3 to 0.6 ms of
CPU time whatever its size ([segment-writes.md](segment-writes.md)). The feeds expire at different times.

## File layout

| Option | Outcome |
|---|---|
| A file per feed | Not built. Retention would copy nothing, but each part needs its own sync: about one core per node by the figure above. |
| Extents per feed in one file, under one sync, as first planned | Not built. Each batch becomes up to 64 scattered writes, and it needs a new allocator, index and torn-write rule. |
| Shared sequential files, with compaction (chosen) | A part file is a segment of a reserved log id. Checksums, torn writes, direct I/O, spare files, the quota and the failed-sync state are the segment store's, and the promise check's fault shim covers them unchanged. |

The price is copying. Six nodes, four feeds with rates spread 4:1 at 60 million packets/s in all,
`retention_age=10s` and `disk_quota=640MiB`, so that the disks stayed nearly full: after 85 s, two nodes had
compacted 34.7 and 32.6 MB of 1,300 and 1,290 MB written, or 2.6%. Wider spreads were not measured.

Compacting every half-dead file at once was rejected on paper: feeds of similar rates expire within seconds of
each other, so it would copy up to half of all bytes just before they die. The policy waits until space is needed
or the file stops shrinking. Copies go to files of their own, so that a slow feed is not copied in every cycle.

## Syncs per second

The first version started a write as soon as the previous one ended. On a disk that syncs in 0.3 ms, that is
almost one sync per part. `part_store_benchmark`, 24,000 parts of 40 kB in 10 s, two runs, load average 26 on 32
cores. CPU time includes the benchmark's own timers and coroutines.

| Minimum interval | Syncs | CPU seconds | Median latency, ms | p99, ms |
|---|---|---|---|---|
| 0 | 13,494; 17,792 | 4.51; 4.89 | 0.8; 0.5 | 8.0; 3.3 |
| 2 ms | 4,754; 4,648 | 3.31; 3.31 | 1.9; 1.9 | 5.1; 34 |
| 4 ms (chosen) | 2,468; 1,936 | 2.63; 2.59 | 3.1; 3.9 | 7.7; 256 |
| 8 ms | 1,286; 1,284 | 2.22; 2.33 | 5.5; 5.7 | 9.8; 10.2 |

4 ms saves 0.2 cores per node, or about 3 ns per packet. The two high p99 values did not repeat, and the disk was
shared with other work. A part that finds the appender idle for 4 ms is written at once.

## Deletions are not logged

Removing a part changes only the index. A restart can restore it, which is harmless: equal ids have equal bytes,
and the restart makes the leader visit the node's parts anyway.

The first plan said that `recover` needs nothing new. That was wrong. A feed's valid floor advances inside a
segment, and `recover` derived the floor from the oldest stored segment, so it would have declared deleted parts
to be retained and left the feed degraded for good. A node now saves all floors in one small file before it deletes
a part file. A marker per feed and floor, as the logs use, would have cost about 16 file creations per second.

## Not done

The index is wholly in memory, about 80 bytes per part with the segment store's own. 10 TB of 40 kB parts would
need 20 GB. [part-index.md](part-index.md) has since removed that limit, and [disk-roofline.md](disk-roofline.md) the fixed interval.
