# Bounding the index of parts

## Problem

Each retained part took 80 bytes of memory: an entry of the `PartIndex` and one of its file's `SegmentIndex`. At 2,400 parts/s
a node grew by 0.7 GB per hour, and nothing is deleted by default, so it would exceed any `memory_limit`.

## Options

| Option | Outcome |
|---|---|
| Page the index to a scratch file, or use LMDB or SQLite | Not built. Lookups stay synchronous, but then block event loops on the disk, a full disk breaks the index, and mapped pages count as resident. |
| Load one feed's entries of a file | Not built. Less memory per load, but a merged query reads each directory 64 times. |
| **Unload whole closed files, and keep an extent per feed** | Chosen. Each file already ends with its directory, so no format changes. |

A caller pins the ranges that it needs, which loads their files, and then uses the same synchronous functions as before. The audit's state machine
and its simulation are unchanged. Pins name ranges and not files, because compaction can move a part to a new file during a load.

Deletions are not logged, so an unloaded file keeps one bit per record for them, and one for `is_committed`. Without the second, every old query
would read manifests again. Extents are ordered by their end: a new part then finds none in constant time, even after a faulty writer has
made one extent very wide.

## Results

`part_store_benchmark`, 64 feeds, everything unloaded, one run. Memory is the store's own estimate, which it charges to the budget.

| Parts | Memory before | After | Start | First read |
|---|---|---|---|---|
| 25,000 of 40 kB | 2.0 MB | 81 kB | 21 ms | 2.3 ms |
| 250,000 of 4 kB | 20 MB | 137 kB | 152 ms | 7.1 ms |

Memory still grows with the number of files. So files grow to 256 MiB in a store of 64 GiB or more, which by calculation gives 0.25 GB for 10 TB instead of 20 GB,
and the store counts as full once the extents take a quarter of the budget.

## Not done

A start still parses every directory, about 15 s per TB of 40 kB parts by the figures above. A summary record per file would avoid that.
An extent counts as live until the floor passes its end, which can delay a compaction.
