# Release 0.1.0 on one machine

On one 32-vCPU machine with default settings, `reference` is valid at **360 million packets/s**, with
42 to 50 ns of CPU time per packet (two of three runs). That needs a disk that sustains 800 MB/s.
On 256 cores of separate machines,
`exchange` was valid at **2 billion packets/s** in two of four runs; [scaling-0.1.0.md](scaling-0.1.0.md) has the
table and the plot.

Figures come from `trafmat bench` ([benchmarking.md](../docs/reference/benchmarking.md)), with three copies on one disk,
fsync and anonymization. CPU time covers every process. Unless stated, they are single runs of commit
`1e5f14f` on the Zen 5 machine. Both machines are virtual, have 32 AMD EPYC vCPUs, and share their hosts
with other tenants.

| Machine | Processor | Disk | Memory | Other load |
|---|---|---|---|---|
| Zen 5 | AVX-512 | 900 to 2,600 MB/s, with occasional stalls | First use takes 3 to 4.6 CPU seconds per GiB | The host withheld up to 2.5 cores |
| Zen 3 | AVX2 | About 420 MB/s beyond a host cache of 13 to 21 GB | Touched once before the runs | None |

## Targets

Rates are the highest valid ones that were tried. Percentages refer to 360 million packets/s.

| Target | Measured | Met |
|---|---|---|
| `reference`: 300 million packets/s, goal 500 | 360 million | Yes |
| 75 ns per packet, goal 50 | 42 to 50 ns | Yes |
| Query p99 under 250 ms in every class | 138 and 389 ms at 360 million, 103 ms at 320 | In two of three runs |
| Stored summary p99 under 5 ms | 3.5 and 5.9 ms at 360 million, 3.9 ms at 320 | In two of three runs |
| 1 stored byte per packet and copy | 0.73 to 0.75 | Yes |
| `uneven` and `raw`: 70% of the `reference` rate | 82% and 71% | Yes |
| `scanner`: 40% | 40% | Yes |
| `soak` | Valid, with flat memory, disk use and backlog | Yes |
| 3,000 analysts slow ingest by under 10% | Zen 3: every timing condition is met at 95% of its 210 million | Yes |
| 5× the peers per CPU second, goal 8× | [GraphBLAS 5.8× to 5.9×, ClickHouse 7.4× to 8.3×](#peers) | On Zen 5 |
| Acknowledgement p99.9 near a level-27 seal within 2× of other times | 139 against 353 ms | Yes |
| No stall over 250 ms at 90% of the highest rate | Longest gap between a feed's acknowledgements: 228 ms. Slowest frame: 332 ms. Another run failed when the disk stalled. | Partly |
| Hot row and column: tile memory within 1.25× of the mean | 1.00× to 1.03× | Yes |
| Hot row and column: tile CPU within 1.25× of the mean | 1.09×; the seal workers alone 1.27× | Yes |
| Hot row and column: other feeds' acknowledgement p99 rises under 20% | 177 and 174 ms against 175 | Yes |
| Four scan windows: 16 bytes per link, goal 10 | 15 | Yes |
| Four scan windows: answerable within 5 s | 4.98 s | Without margin |

## Scenarios

`bench/run.sh SCENARIO --rate RATE`

| Scenario | Million packets/s | ns per packet | Acknowledgement p99, ms | Worst query p99, ms | Result |
|---|---|---|---|---|---|
| `reference` ¹ | 320 | 48 | 153 | 103 | Valid |
| `reference` | 360 | 50 | 208 | 389 | Valid |
| `reference` | 360 | | | | Failed; its report was not kept |
| `reference` ¹ | 360 | 42 | 164 | 138 | Valid |
| `reference` ² | 420 | 47 | 4,992 | 2,876 | Invalid: single fsyncs took up to 1.8 s |
| `simultaneous-seal` | 324 | 46 | 180 | 80 | Valid |
| `simultaneous-seal` | 324 | 58 | Overflow | 1,615 | Invalid: single fsyncs took up to 2.5 s |
| `uneven` | 300 | 46 | 231 | 83 | Valid; 295 million on average, because one feed stops |
| `raw` | 255 | 60 | 103 | 74 | Valid |
| `scanner` | 145 | 124 | 296 | 346 | Valid |
| `soak` ³ | 212 | 51 | 250 | 109 | Valid; memory and disk use each peaked at 21 GB in both the middle and the last third |

¹ Commit `5fa0f89`. ² Commit `619dc80`. ³ Other work took 1 to 4 cores for 4 of its 10 minutes.

On Zen 3, an earlier commit met the timing conditions of `reference --rate 200M --analysts 3000
--newest-only --checks 0`, with 54 ns per packet and a query p99 of 28 ms.

### Against the baseline

Three runs each on Zen 3, alternating `1e5f14f` with the commit in `bench/BASELINE`, which ran with
`--checks 0`. Seven of the nine runs of `1e5f14f` are valid, and no checked answer was wrong.

| Scenario | Baseline, ns per packet | `1e5f14f`, ns per packet | Baseline runs that met the timing conditions | `1e5f14f`, worst query p99 in ms |
|---|---|---|---|---|
| `reference --rate 200M` | 111, 95, 97 | 97, 62, 62 | 0 | 863 refusals, 107, 194 |
| `uneven --rate 190M` | 88, 82, 79 | 56, 55, 54 | 3 | 55, 55, 56 |
| `scanner --rate 96M` | 275, 382, 366 | 189, 165, 158 | 0 | 64 refusals, 793, 222 |

In the first `reference` run, the host withheld 1,849 CPU seconds and a collector buffer overflowed. The
first `scanner` run refused only queries for earlier merged windows; the cause is unknown.

### CPU by stage

The estimate is the roofline budget for 300 million packets/s, derived from an untuned prototype on
Zen 5. Evaluation is mostly a cost per second, so it weighs more at lower rates.

| Stage, ns per packet | Baseline on Zen 3, 200 million | Zen 3, 200 million (`278c6ac`) | Zen 5, 360 million | Estimate |
|---|---|---|---|---|
| Generator | 5.0 to 6.3 | 3.8 to 3.9 | 2.2 | 5 |
| Collectors: aggregate, anonymize, sort, encode, send | 31 to 40 | 17 | 14 | 18 |
| Nodes: frame validation | 1.9 to 2.3 | 1.5 | 1.0 | |
| Nodes: tile codec, merges, log scans below level 20 | 28 to 43, with the publisher's evaluations | 7.4 | 5.7 | 4, without a codec |
| Nodes: evaluation | 15 to 21 | 18 to 20 | 11 | 30 |
| Nodes: network, disk, first use of memory and other threads | 10 to 14 | 9 | 15 | 13 |
| etcd and analysts | 1.0 to 1.5 | 1.2 to 1.3 | 1.3 | |

## Small batches and restarts

`bench/ingest_paths.py`, one run of an earlier commit with 3 nodes.

| Headers per HTTP batch | One in flight: headers/s, median latency | Pipelined: headers/s (batches in flight) |
|---|---|---|
| 1 | 419, 2.2 ms | 20,000 (256) |
| 1,000 | 298,000, 3.0 ms | 16 million (256) |
| 2^17 | 18 million, 6.2 ms | 102 million (32) |
| 2^22 | 50 million, 83 ms | 75 million (2) |

The next figures are from a machine with a load average of about 100 to 200. After a pause, a single
header through `collect` is committed in 17 to 62 ms. A steady feed below 4 million packets/s waits up to
250 ms to fill a frame.

`bench/full_disk_restart.py` fills three nodes to their quota of 4.8 GB in all, then kills and restarts
them three times.

| Options | Segment files | First answer | Open level-27 answer |
|---|---|---|---|
| None | 27 | 1.4 to 2.4 s | 2.7 to 5.8 s |
| `--segment-size 64KiB` | 6,113 | 1.1 to 1.8 s | 2.7 to 3.2 s |
| Also `--feeds 64 --rate 20M` | 26,878 | 3.2 to 4.9 s | 7.8 to 12.7 s |

## The three failures

[`simultaneous-seal`](#scenarios) is above. Every checked answer was exact.

### A hot row or column

`bench/run.sh SCENARIO --rate 120M --duration 38s`, one run each of commit `701bf33` on Zen 3. The first
two meet every validity condition, but are shorter than the standard 60 s. Ratios
are the busiest node's value over the mean.

| | Target | `hot-row` | `hot-column` | `reference --checks 0` |
|---|---|---|---|---|
| CPU of the whole node | 1.25× | 1.09× | 1.09× | 1.06× |
| CPU of evaluation | | 1.05× of 46 ns | 1.05× of 44 ns | 1.05× of 24 ns |
| CPU of splits, deliveries and merges | | 1.26× of 9 ns | 1.27× of 9 ns | 1.08× of 7 ns |
| Tile memory | 1.25× | 1.03× | 1.00× | 1.01× |
| Acknowledgement p99 of the `backbone` feeds | +20% | 177 ms | 174 ms | 175 ms |
| Worst query p99 | | 132 ms | 105 ms | 67 ms |

Only a feed's leader and its followers can split its windows, so that step is the least even.

### Four scan windows at once

`bench/run.sh scan-memory`: 537 million links in the merged level-27 window.

| | Target | Zen 5 | Zen 3, `701bf33`, `--memory-limit 640MiB` |
|---|---|---|---|
| Peak resident bytes per link | 16, goal 10 | 15 | |
| Peak of the fullest node | | 1,400 MiB | 566 MiB |
| Spill files | | 0 | 3.4 GB |
| Slowest seal to answer | 5 s | 4.98 s | 12.2 s |
| Worst query p99 | 1 s | 0.65 s | 10.6 s, and 3 refusals |

The first run is valid, but the scenario is not reliably so. Four runs shortly before it took 14.7 to 17.9
bytes per link and 3.7 to 6.5 s, with a query p99 of 0.2 to 2.5 s. Every cut needs a
[full exchange](../docs/design/evaluation.md), and large exchanges take turns to bound memory. Layers are about 5 of
the 15 bytes. Under the limit, an exchange has smaller rounds, and each reads the spill files again.

## A crash

`bench/run.sh crash --rate 252M`, which is 70% of the `reference` rate. Both runs are valid, and no query
was refused.

| | Target | Run 1 | Run 2 |
|---|---|---|---|
| Acknowledgements resume | 1 s | 0.17 s | 0.13 s |
| Oldest unacknowledged header | 2 s | 1.15 s | 0.19 s |
| Slowest query | | 0.54 s | 0.49 s |
| Slowest seal to answer | 5 s | 1.2 s | 1.2 s |
| Worst query p99 of any class | 1 s | 0.42 s | 0.13 s |

With other work saturating the machine's disk and cores, an earlier commit took up to 2.7 s to resume
acknowledgements, and 16 s or more to answer every level.

## Query paths

`bench/query_paths.py` times uncached queries on 3 nodes, in milliseconds. A `scan` window is flat: its
rankings are full of ties.

| Query | 3 `backbone` feeds, level 17 | Level 27, 25 million links | `scan`, level 17 | Level 27, 134 million links |
|---|---|---|---|---|
| `top=10` | 10 | 18 | 24 | 219 |
| `top=100` | 8 | 27 | 13 | 236 |
| `top=10000` | 68 | 171 | 69 | 335 |
| `metrics=all` | 10 | 65 | 10 | 210 |

## Drill-down and export

Three runs each on 6 nodes with 16 `backbone` feeds, on a 32-vCPU Zen 5 machine that was busy with
other work.

| Command | Level 17 | Merged level 27, 126 million links |
|---|---|---|
| `drill-down`, one address | 11 to 12 ms | 43 to 61 ms |
| `drill-down`, a /24 or /8 | 9 to 16 ms | 43 to 255 ms |
| `export` | 0.06 to 0.15 s | Million links/s: `csv` 41, `mtx` 39, `grb` 33, `links` 50 |

In a level-27 `scan` window, with the machine ten times oversubscribed, the scanner's address took
0.35 s, prefixes took 1.4 to 2.2 s, and its row streamed at 9 to 20 million links/s.

## Bottlenecks

- **The disk.** Three copies take 2.2 bytes per packet, so a disk of 420 MB/s carries about 210
  million packets/s while most cores idle. At 420 million, the Zen 5 machine's disk fell behind with
  20 cores busy.
- **The first use of memory.** The caches grow by about 3.5 bytes per packet until retention or `memory_limit`
  stops them. A background thread faults the pages in, which hides the delay but still takes the CPU time.
- **Windows that hold only a scan** need a [full exchange](../docs/design/evaluation.md) for every answer, and levels
  24 to 27 are evaluated together when level 27 seals.

## Collectors

Commit `5b5c960` on Zen 3, three runs. In `reference --rate 190M`, collectors take 21
to 22 ns per packet, of which 3.9 to 4.0 are the generator. A node validates a frame in 1.5 to 1.6 ns
per packet.

`block_benchmark` builds one frame of 2^20 packets on one thread. Inside a loaded system, which shares
cores and caches, the same work takes about 1.5 times as long.

| Traffic | ns per packet | Frame bytes per packet |
|---|---|---|
| `backbone` | 10.1 to 10.6 | 0.70, or 0.64 with [paired parts](../docs/design/frame-format.md) |
| `backbone` with every source in one /8 | 14 to 16 | 0.63 |
| `backbone` in bursts of about 8 packets | 5.9 to 6.3 | 0.20 |
| `churn` | 28 to 33 | 2.3 |
| `scan`, `flood` | 47 to 56 | 4.7 |
| A sequential scan | 45 to 52 | 0.40 |

An ideal entropy coder would save 6% of the `backbone` bytes and 3% of the `scan` bytes.

## Input files

`bench/input.py --cluster cluster.json`, three runs of commit `5fa0f89`, from the page cache. The goal is
50 ns of CPU time per packet. Figures include the start of the process, and exclude the nodes.

| Input | Million packets | `analyze`, ns per packet | `collect`, ns per packet |
|---|---|---|---|
| `.hdr` | 34 | 23 to 24 | 19 to 21 |
| pcap, 64 bytes per packet | 17 | 36 to 84 | 30 to 43 |
| pcapng, 64 bytes | 17 | 37 to 72 | 32 to 34 |
| pcap, 64 bytes | 1 | 71 to 84 | 71 to 98 |
| sFlow, 128-byte samples | 8 | 62 to 68 | 65 to 69 |
| pcap, 700 bytes | 4 | 93 to 145 | 80 to 105 |
| gzip pcap, 64 bytes | 8 | 174 to 249 | 149 to 182 |

A file of 10 packets takes 32 to 43 ms of CPU time. Large packets are bound by the kernel's copy, and
gzip by decompression.

## Peers

`bench/peers/compare.py --rate 320M`, one run of commit `5fa0f89` with conda-forge's GraphBLAS
([method](../docs/reference/benchmarking.md#peers)). The answers were equal, and the trafmat run was valid.

| CPU per packet, levels 17 to 27 | User time | With system time | Ratio to trafmat's total |
|---|---|---|---|
| trafmat, all of `reference` | | 48 ns | |
| SuiteSparse:GraphBLAS 9.4.5 | 275 ns | 363 ns | 5.8× and 7.6× |
| ClickHouse 26.7 (`chdb` 3.4.0) | 396 ns | 456 ns | 8.3× and 9.5× |

With `--level 23`, each peer is a single process. That run took 250 and 314 ns of user time against
trafmat's 42 ns: 5.9× and 7.4×. On Zen 3, three runs to level 23 with commit `5b5c960` and its peer programs
gave only 3.1× to 3.6× and 3.8× to 4.3×.

The peers cover only the merged windows, in memory. trafmat's figure also covers the generator,
anonymization, three durable copies and 300 analysts.
