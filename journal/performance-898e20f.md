# Commit 898e20f on one machine

On 32 vCPUs with default settings, `reference` is valid at **250 million packets/s**, with 56 ns of CPU
time per packet. Runs at 320 and 400 million failed when the machine's disk slowed to about 400 MB/s.
Compared with release 0.1.0, the CPU time per packet is the same and the disk writes are a third smaller.
[scaling-898e20f.md](scaling-898e20f.md) covers separate machines.

Figures come from `trafmat bench` ([benchmarking.md](../docs/reference/benchmarking.md)), with six nodes on one disk, fsync,
anonymization and 300 analysts. CPU time covers every process. Unless stated, they are of commit `898e20f`
on otherwise idle virtual machines with 32 AMD EPYC vCPUs (AVX2), whose hosts have other tenants.

## Highest valid rate

`bench/run.sh reference --rate RATE`: one run each of 60 s. All 55 checked answers of each run were exact.

| Million packets/s | ns per packet | Acknowledgement p99, ms | Worst query p99, ms | Result |
|---|---|---|---|---|
| 250 | 56 | 196 | 121 | Valid; the disk wrote 375 MB/s and was a third busy |
| 320 | 56 | 2,962 | 1,118 | Overflow at 35 s, while the disk was fully busy at 373 MB/s |
| 400 | 60 | Overflow | 4,492 | Overflow, while the disk was fully busy at 393 to 409 MB/s. It had carried 585 MB/s for about 40 s. |

The target of 450 million is not met. On another machine of this type, commit `327606c` was invalid at 450,
450 and 500 million: ingest stalled after about 14 s and did not catch up. A machine with AVX-512 and a faster
disk, on which 0.1.0 was valid at 360 million, has not been measured again.

## Against release 0.1.0

`bench/run.sh SCENARIO --rate RATE --duration 26s --checks 0` (20 s for `uneven`, 24 s for `scanner`),
three alternating runs each. These short runs have no oracle. All met the timing conditions except the first
`reference` run of 0.1.0.

| Scenario, million packets/s | Version | ns per packet | Acknowledgement p99, ms | Worst query p99, ms | Disk bytes per packet | Nodes' memory, GB |
|---|---|---|---|---|---|---|
| `reference`, 240 | 898e20f | 62, 60, 58 | 207, 202, 202 | 133, 101, 213 | 1.48 | 25 |
| | 0.1.0 | 69, 60, 58 | 390, 374, 318 | 417, 116, 130 | 2.24 | 21 |
| `uneven`, 190 | 898e20f | 55, 53, 55 | 265, 265, 266 | 58, 68, 49 | 1.50 | 15 |
| | 0.1.0 | 55, 54, 53 | 259, 259, 259 | 60, 62, 55 | 2.25 | 14 |
| `scanner`, 96 | 898e20f | 169, 148, 149 | 271, 254, 257 | 966, 332, 281 | 2.82 | 19 to 20 |
| | 0.1.0 | 160, 146, 153 | 249, 248, 249 | 187, 123, 151 | 4.30 | 18 |

| Stage, median ns per packet | `reference` | 0.1.0 | `scanner` | 0.1.0 |
|---|---|---|---|---|
| Traffic generator | 3.9 | 4.0 | 3.8 | 3.7 |
| Collectors: aggregate, anonymize, sort, encode, send | 20 | 18 | 30 | 27 |
| Nodes: validation | 2.5 | 1.5 | 4.1 | 2.3 |
| Nodes: merges, and in 0.1.0 splits | 2.9 | 7.6 | 5.8 | 13 |
| Nodes: evaluation | 18 | 18 | 79 | 83 |
| Nodes: network, disk, page faults and other threads | 11 | 10 | 23 | 22 |
| etcd and analysts | 1.3 | 1.2 | 3.1 | 3.0 |

## Other shapes

`reference` for 15 to 20 s with `--checks 0`. Several runs shared the machine, except with 400 nodes. Queries
are mostly a cost per second, so they dominate at these rates.

| Shape | Commit | ns per packet | 0.1.0 |
|---|---|---|---|
| `--nodes 1 --rate 40M` | `88cca9c` | 84, 88, 86 | 100, 86, 84 |
| `--nodes 3 --rate 40M` | `88cca9c` | 96, 102, 104 | 119, 104, 99 |
| `--rate 160K` (10,000 packets/s per feed) | `88cca9c` | 4,560, 4,737, 5,089 | 5,151, 4,724, 4,416 |
| `--feeds 64 --rate 20M` | `88cca9c` | 220, 215, 231 | 246, 220, 209 |
| `--rate 24M`; `--rate 48M` (frames just large enough to split) | `327606c` | 154; 109 | 138; 96 |
| `raw --rate 50M` | `327606c` | 123 | 107 |
| `bench/scale.py --nodes 400 --memory-limit 384MiB -- reference --rate 16M` | `898e20f` | 748 | 604 |
| The same with 192 MiB per node | `327606c` | 938 | 612 |

One run each of commit `88cca9c`, on six idle nodes with one `scan` and 15 `backbone` feeds:

| Request | 898e20f | 0.1.0 |
|---|---|---|
| Uncached level 17, median ms: merged, one `backbone` feed, the `scan` feed | 10, 4.7, 7.5 | 19, 4.9, 18 |
| `top=1000`, median ms: four feeds at level 22, the `scan` feed at level 23 | 32, 43 | 33, 49 |
| HTTP batches of one header, per second: 1 and 256 in flight | 1,163, 16,475 | 950, 16,161 |
| HTTP batches of 2^17 headers, million headers/s: 1 and 32 in flight | 21, 74 | 21, 91 |

## Old windows

`bench/old_windows.py` asks about the first windows of 3 `backbone` feeds on 6 nodes, 50 s later and again after a
restart. Cells are the nodes' CPU time in ns per packet of the cut, over three runs on a busy 32-vCPU Zen 5 machine,
with preallocated memory. No request took over 0.42 s.

| Request | Level 27, cached | Level 24, from disk | Level 27, from disk |
|---|---|---|---|
| Grouped by /24 | 0.41 to 0.47 | 3.8 to 4.3 | 3.5 to 3.8 |
| One source omitted | 0.46 to 0.58 | 4.0 to 4.2 | 3.6 to 3.9 |
| One source | 0.11 to 0.12 | 3.8 to 4.3 | 3.2 |
| One destination /16 | 0.36 to 0.43 | 3.9 to 4.1 | 3.3 to 3.6 |
| Drill-down of an address | 0.18 to 0.20 | 3.6 to 3.9 | 3.3 to 3.4 |

A read from disk takes about 1 byte per packet from the tile owners' own disks, so each disk of 1 GB/s supplies
about a billion packets/s. [tiles.md](../docs/design/tiles.md) says which windows stay cached.

## Limits

- **The disk.** Six nodes write 1.5 bytes per packet, so a disk that sustains 400 MB/s carries about 270 million
  packets/s. A stall of 2 s makes a run invalid.
- **Overload costs more per packet.** The three runs at 450 and 500 million wrote 1.7 bytes and took 71 to
  78 ns per packet, which left no CPU time to catch up.
- **`scanner` has a higher query p99 than in 0.1.0**, and 400 nodes take 24% more CPU time. The causes are unknown.
- **Nodes below 384 MiB** return freed pages at once to stay within their limit, and pay for it in page faults.
- **Memory.** Caches grow until retention or `memory_limit` stops them, and the first use of each page takes
  CPU time. The valid run peaked at 34 GB over six nodes of 8 GiB.

`crash`, `soak`, `scan-memory`, the hot row and column, and the comparison with GraphBLAS and ClickHouse were last
measured on an idle machine for [release 0.1.0](performance-0.1.0.md).
