# Reusing segment files

## Problem

At 300 million packets/s, three copies write 650 MB/s. Every 60 s run on a Zen 3 machine had a period,
starting after 24 to 34 s, in which commits fell far below that while cores were idle. That is about
when a `retention_age` of 25 s should start to delete files.

## The disk by itself

A standalone program imitated the store: 16 threads, each writing 1.5 MiB with `O_DIRECT` and
`fdatasync` into files of 256 MiB, and keeping its last two or six files. The disk is a virtio device
of a Zen 5 machine, with ext4 mounted with `discard`. Other work used all cores. Two runs of 22 to 55 s
for each way to free space:

| Phase | MB/s in one second | Slowest write in one second, ms |
|---|---|---|
| New files, none freed yet | 920 to 1,709 | 32 to 115 |
| New files, and `unlink` of the oldest | 342 to 1,399 | 85 to 364 |
| `rename` and overwrite the oldest | 1,478 to 2,598 | 20 to 91 |
| New and overwritten files, from 4 KiB pages instead of huge pages (one run) | 548 to 792 | 95 to 179 |

An `unlink` took up to 345 ms, and other writes waited for its discards.
[segment-writes.md](segment-writes.md) had rejected reuse because it counted only CPU time.

## Options

| Option | Outcome |
|---|---|
| Truncate in steps of 8 MiB | Should shorten stalls but discards as much. Used for files that nobody reuses; not timed. |
| Give any new segment any old file | Not built: a slow feed would occupy 256 MiB and discard it at every roll. |
| Give a segment a file of about its predecessor's size | Chosen |
| One large file with an allocator | Not built: more code, and no file per segment to copy or inspect. |

Old records must not become valid again. Checksums already covered the segment's id, but repair creates
a copy under the id of the one that it has just removed, so each copy now has a random salt. It is stored
in plain form in every entry: after a crash, the search for a later write must cover up to 256 MiB of
old frames, and would otherwise compute a checksum wherever four bytes resemble a length.

Working through retention also showed that a 60 s run had never deleted anything. A segment lasted 19 s
and expired only with its successor, after 63 s. Segments of 32 MiB or more now end at an eighth of a
retention limit. Peak disk use went from 36 GB after 55 s at 300 million packets/s to 25 GB after 60 s at
320 million.

## The wrong guess

So deletes had not caused the stalls on the Zen 3 machine, and reuse did not remove them. Six more runs
there, with the guest's disk counters:

| Offered MB/s | Slow periods, s into the run | MB/s in them | Mean write latency in them, ms |
|---|---|---|---|
| 650 | 22 to 45 | 425 to 448 | 83 to 238 |
| 780 | 35 to 53 | 415 to 423 | 136 to 217 |
| 780 | 43 to 62 | 442 to 472 | 97 to 199 |
| 780 | 20 to 28, from 45 | 421 to 434 | 113 to 283 |
| 560 | from 55 | 383 to 403 | 28 to 40 |
| 720 | 23 to 28, from 56 | 376 to 492 | 71 to 86 |

At other times the same disk took 1,040 MB/s with a latency of 2 to 6 ms, and the slow periods began with
no discard in progress. They seemed to recur every 82 s, which suggested a job on the host, but that was
only the length of a run. `fio` then overwrote 8 GiB at 2,390 MB/s for 100 s without a pause, so the
occupied space was varied. 16 threads offered 800 MB/s for 60 to 70 s:

| GiB overwritten in a cycle | Truncation after each file | First slow second | Slow seconds | MB/s in the first slow period |
|---|---|---|---|---|
| 12 | no | none | 0 | |
| 12 | yes | none | 0 | |
| 18 | no | 16 | 42 | 303 to 381 |
| 24 | no | 26 | 36 | 318 to 445 |
| 24 | yes | 16 | 46 | 383 to 493 |
| New files only | no | 24 | 16 | 355 to 668 |

The disk behaves like a write-back cache of 13 to 21 GB in front of a device that accepts about 400 MB/s
while the cache drains. That explains why 190 million packets/s (412 MB/s) had been the highest valid rate
there. At 300 million, the 20 s that analysts query plus one level-27 window take 17 GB, so no retention
setting fits into that cache. The remedy is [fewer bytes](block-format.md#paired-parts) or a disk per
node. The Zen 5 machine's disk showed no such periods with 24 GiB.

Rolling away from slow followers did not make it worse: the first run wrote 39 GB in all, as three
copies require.

Deferring the third copy while the disk is saturated would have fitted 290 million packets/s into
420 MB/s. It was rejected because it trades redundancy for a figure.
