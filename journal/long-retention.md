# Costs that grew with retention

## Problem

A design review (a model) projected from the code, for 2 billion packets/s on 28 nodes: etcd full after 35 days, 12 minutes of start-up per retained week, a node of 16 GiB that
refuses parts after three weeks, and 34 days to scrub one week. Thirty days are 213 TB per node.

## Options

| Problem | Option | 30 days, by calculation |
|---|---|---|
| Keys in etcd | Parts count toward `segment_size`, as before | 17.8 million |
| | Parts count 1/16 | 1.1 million, and a small `retention_size` deletes in steps of 4 GiB |
| | Only manifests count | 19,000, but a takeover may copy and a start scans 256 MiB per log |
| | **A segment is 1/64 of its log, up to 128 × `segment_size`** | 164,000, with 32 MB of manifests each. Logs below 32 GiB are unchanged. |
| Part files | 256 MiB | 800,000 files and 5 GB of extents and flags |
| | **Up to 2 GiB; no flags for a file whose parts all live** | 104,000 files. Larger ones would hold the index's mutex for too long when they load. |
| Start-up | Serve first, and open files in the background | Every answer about a missing copy would need a third state. |
| | A checkpoint that is written with each change | A stale entry could hide a lost or replaced file. |
| | **A catalog that is only a cache** | One `stat` per file decides whether its entry applies, so it needs no `fsync` and no crash protocol. |

The record indexes of log segments would have taken 560 MB, so they are now released when unused. Scrubbing and repair multiply their rates by the stored bytes per 16 TiB, and halve
that factor while jobs wait. A pass also began at the first file in every process, so a node that restarted weekly never verified its newer half.

## Measured

Three nodes with 7 logs of 2,600 to 2,860 segments, which is a node's share of 30 days. One node also had 104,000 part files with 64 one-byte parts each, written by a throwaway program. The inodes
were cached, and the disk was shared.

| Measure | Value |
|---|---|
| From a start to the first answer, with the catalog of 119 MB | 3.7, 2.0 and 2.1 s |
| The same without it. Real directories are 800 times as large. | 20.6 s |
| Resident memory after that start | 0.9 to 1.0 GB |
| From killing a leader until its feeds acknowledge | 0.33, 0.39 and 0.29 s |
| etcd with 18,900 segments, before any compaction | 17 MB, so about 150 MB for 164,000 |

The factor of the rates has only a unit test: no disk here holds 16 TiB.

## Still growing

After a node restarts, the leaders visit every retained frame, and `safe_to_stop` is false until then. On five nodes that shared two cores, the feeds were
degraded for at most 0.07, 0.08 and 0.16 s after a node with 1/5 of 2,200, 21,826 and 65,700 parts was seen up, in three restarts each. The other nodes took at most 0.11 s of CPU time, and a node sends 25 bytes per part.
The indexes were in memory, and the polls of the status may have missed the start, so these are lower bounds. Two weeks of 480 frames/s with 35 parts are 2 * 10^10 parts: about ten hours of CPU time over all leaders, without the disks. The
restarted node would have to prove that it has lost no file, for example with a digest in the audit's checkpoints.
