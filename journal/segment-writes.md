# How segment files are written

## Problem

Every frame is written and synced three times. At about 1 byte per packet, a cost of 3 to 6 ns per byte
for buffered writes would take a quarter of the 50 ns that the whole system has per packet. One-header
batches must not waste a page each, and a node with a full disk must restart quickly.

## Options

A standalone program: 8 threads, one file each, 48 writes per thread, on ext4 without a journal on a
virtio disk without FUA. Two runs, on a 32-core machine with a load average of 24. The figures are
microseconds per write.

| Method | 4 KiB, CPU | 1 MiB, CPU | 1 MiB, wall |
|---|---|---|---|
| Buffered, `fallocate`, `fdatasync` | 457, 373 | 6,293, 5,345 | 13,022, 18,039 |
| `O_DIRECT`, `fallocate`, `fdatasync` (chosen) | 554, 424 | 397, 518 | 5,580, 8,014 |
| The same from 4 KiB pages instead of huge pages | 383, 507 | 795, 726 | 16,941, 18,911 |
| The same without `fallocate` | 465, 564 | 389, 548 | 5,549, 8,266 |
| The same with `RWF_DSYNC` instead of `fdatasync` | 502, 343 | 354, 719 | 5,691, 10,424 |
| The same over blocks that were written before | 234, 290 | 321, 350 | 4,593, 5,987 |
| `O_DIRECT` without any sync (a lower bound) | 112, 112 | 172, 133 | 3,820, 3,342 |

- `O_DIRECT` takes a twelfth of the CPU of buffered writes at 1 MiB.
- Wrong guess: that the cost is per byte. It is almost all per sync, so frame size is what matters.
- Wrong guess: that preallocation is faster. It gains nothing here. It stays because a full disk then
  fails the `fallocate` and not half of a write.
- Huge pages give 2.4 to 3 times the throughput. The device takes 254 memory segments per request.
- Reusing expired files would save 20 to 30% at 1 MiB, about 0.3 ns per packet, and only under a
  retention limit. It was [built later](segment-reuse.md), for throughput.

## Result

`storage_benchmark`, 8 logs, same machine and load, one run, checksums included:

| Payload | CPU per append | CPU per byte |
|---|---|---|
| 150 B | 0.62 ms | |
| 130 kB | 0.69 ms | 5.3 ns |
| 1 MB | 1.12 ms | 1.1 ns |
| 4 MB | 1.69 ms | 0.42 ns |

Loading takes 0.39 s for 4,000 closed segments, which is the count for 1 TiB; these had shorter footers
than full segments have. It takes 1.6 s for eight full open segments (2 GB). Verifying only the last
write's payloads would shorten that, but a takeover could then adopt a tail that no copy can supply.

## A bug in the first version

It ended an open segment at its first invalid record. A flipped bit in the middle then looked like a
torn write, and a one-node cluster lost acknowledged records without an error. The first record of each
write now has its own checksum seed, so a later one proves that the invalid record was once durable.
That adds no bytes, and copies keep equal offsets however their writes were grouped.
