# Measurements of release 0.2.0

These stood in the manual until later measurements replaced them. Unless stated, the commit is `3d4ce7f`.

## Separate machines

Runs of 120 s with 64 feeds, TLS and `retention_age=25s`, three clusters at once. Nodes have 8 cores and 32 GiB, and
collectors have their own machines. The network is a user-space tunnel, whose 40 to 50 cores are in the core counts, but not in the CPU time
per packet. Neither is the time that processes spend touching memory before the traffic starts. Every checked answer was exact.

- **256 cores:** 21 nodes, and 17 collector machines of 5 cores, except that the one with the scan has 8.
- **320 cores:** 28 nodes, and 16 collector machines of 6 cores.

| Scenario | Packets/s | Cores | ns per packet | Worst query p99 | Largest backlog | Result |
|---|---|---|---|---|---|---|
| `exchange` | 2 billion | 256 | 51 | 0.37 s | 0.9 s | **Valid** |
| | | | 51 | 1.4 s | 1.5 s | Invalid: one node was [overloaded](../docs/design/membership.md#overloaded-nodes) |
| | | | 50 | 3.1 s | 1.9 s | Invalid: one node lost half its cores to other tenants, and was overloaded |
| `attack` | 2 billion | 320 | 57 | 0.33 s | 1.0 s | **Valid.** The other feeds' acknowledgement p99 rose by 22%. |
| | | | 59 | 0.38 s | 3.8 s | Invalid: collectors fell behind, starting before the attack |
| | | | 60 | 1.7 s | 5.1 s | Invalid: three overloads, and the second scan's collector fell behind |
| `exchange`, checked to level 22 | 2.5 billion | 320 | 53 | 0.62 s | Over 14 s | Invalid: the scan's collector fell behind |

### Bytes

From the kernel's counters; one run each.

| Traffic | Network bytes per packet | Disk bytes per packet | Busiest disk over the mean |
|---|---|---|---|
| `backbone` only, 2 billion/s, 28 nodes, 25 s | 1.11 | 1.06 | 1.01 |
| One scan feed, 31 million/s, 10 nodes (`ab3e85d`, with parts a tenth larger) | 7.1, without its queries | 7.2 | 1.06 |

### Faults

`exchange` on 320 cores, one run each, checked to level 22.

| Event | Packets/s | Longest acknowledgement gap | Largest backlog | Slowest query | Refusals | Slowest seal to answer |
|---|---|---|---|---|---|---|
| One node on one core for 35 s | 1.4 billion | 0.7 s | 1.3 s | 2.7 s | 0 | 3.1 s |
| One node at 250 Mbit/s for 35 s | 1.4 billion | 1.6 s | 4.4 s | 3.3 s | 0 | 3.0 s |
| Power loss of one node; 40 s | 1.6 billion | 1.6 s | 1.7 s | 4.1 s | 1 | 3.2 s |

In the second run, one collector machine lost 2.4 of its 6 cores to other tenants, and the largest backlog came after the limit had ended.

## One machine

Six nodes share 32 vCPUs (AVX2) and one disk. `bench/run.sh reference --rate RATE`, in three alternating runs of each version:

| Million packets/s | Version | Valid runs | Acknowledged, million/s | ns per packet | Worst query p99, ms | Disk bytes per packet |
|---|---|---|---|---|---|---|
| 360 | `8c2e0a8` | 3 | 360, 360, 360 | 53, 53, 53 | 247, 177, 273 | 1.24 |
| | 0.1.0 | 0 | 342, 330, 346 | 63, 59, 59 | 3,386, 4,598, 3,164 | 2.1 |
| 450 | `7d47aff` | 0 | 403, 450, 333 | 62, 57, 72 | 1,583 or more | 1.3 to 1.6 |
| | 0.1.0 | 0 | 298, 331, 353 | 94, 73, 66 | 13,565 or more | 2.1 |

450 million packets/s need 565 MB/s, and that machine's disk slowed to 430 MB/s after about 15 GB.

`bench/run.sh SCENARIO --rate RATE --duration 26s --checks 0` (20 s for `uneven`, 24 s for `scanner`, 15 s for `raw`), in three
alternating runs of each version, without the oracle. All met the timing conditions.

| Scenario, million packets/s | Version | ns per packet | Acknowledgement p99, ms | Worst query p99, ms | Disk bytes per packet |
|---|---|---|---|---|---|
| `reference`, 240 | `3d4ce7f` | 58.5, 57.0, 57.5 | 202, 202, 203 | 173, 74, 94 | 1.33 |
| | 0.1.0 | 66.8, 56.0, 56.4 | 241, 107, 110 | 217, 152, 71 | 2.24 |
| `uneven`, 190 | `3d4ce7f` | 54.9, 51.6, 52.2 | 272, 270, 272 | 73, 66, 59 | 1.32 |
| | 0.1.0 | 53.0, 54.7, 50.4 | 258, 259, 258 | 64, 53, 44 | 2.26 |
| `scanner`, 96 | `3d4ce7f` | 142, 144, 137 | 247, 247, 247 | 431, 345, 121 | 2.70 |
| | 0.1.0 | 153, 155, 145 | 247, 250, 244 | 214, 309, 133 | 4.30 |
| `raw`, 50 | `3d4ce7f` | 112, 112, 108 | 158, 160, 159 | 40, 47, 59 | 1.90 |
| | 0.1.0 | 104, 104, 104 | 143, 146, 145 | 38, 79, 53 | 2.73 |

| Stage, median ns per packet (`3d4ce7f`) | `reference` | `scanner` |
|---|---|---|
| Traffic generator | 3.9 | 3.6 |
| Collectors: aggregate, anonymize, sort, encode, send | 19 | 26 |
| Nodes: validation and merges | 5.9 | 9.6 |
| Nodes: evaluation | 19 | 79 |
| Nodes: network, disk, page faults and other threads | 8.6 | 20 |
| etcd and analysts | 1.3 | 2.8 |

`bench/run.sh reference --nodes 400 --memory-limit SIZE --feeds 64 --rate 16M --duration 16s --checks 0`, in ns per packet:

| Memory per node | `7d47aff` | 0.1.0 |
|---|---|---|
| 384 MiB | 535, 609, 593 | 700, 570, 541 |
| 192 MiB | 606, 656, 616 | 651, 569, 579 |

## Single requests

Each row has its own shape, on a shared machine.

| Request | Shape | Result |
|---|---|---|
| Uncached query of level 17: merged; one feed | 6 idle nodes, 16 feeds (`88cca9c`) | 10 ms; 4.7 ms |
| HTTP batches of one header: 1 and 256 in flight | The same | 1,163 and 16,475 per second |
| HTTP batches of 2^17 headers: 1 and 32 in flight | The same | 21 and 74 million headers/s |
| Filter, grouping or drill-down of an old level-27 cut: cached; from disk | `bench/old_windows.py`: 6 nodes, 3 feeds | 0.1 to 0.6; 3.2 to 3.9 ns of CPU time per packet |

A read from disk takes about 1 byte per packet from the tile owners' own disks.

## Analysts and interference

One machine that other jobs also loaded, so the latencies vary widely between runs.

`investigation` is valid (one run, `402d5a4`). The worst p99 is 0.34 s for the 300 analysts. For the investigators it is
0.63 s up to 2^30 packets and 0.53 s above.

| `bench/interference.py`: p99 in ms, two runs (`e26c73d`) | Newest merged | Single feed | Other feeds' acknowledgements |
|---|---|---|---|
| No interference | 937, 479 | 986, 344 | 284, 272 |
| Ten analysts in costly loops | 5,957, 334 | 5,092, 242 | 331, 270 |
| One feed catches up on 20 s | 179, 756 | 239, 460 | 273, 272 |

Queries take up to 0.8 s while the feed catches up, and up to 4 s if the machine is busy.

| Condition | Result |
|---|---|
| 100 analysts in costly loops; nodes of 512 MiB, or 256 MiB | The largest peak is 374 MiB, or 176 MiB. Some of the other analysts' queries get 429. |
| Four collectors send scans as fast as they can; 5 nodes on one core | Ingest is held back, and sealed level-22 windows take up to 4.8 s to answer, or 24 s at a load average near 40. |

| Seconds for an uncached level-25 cut on 8 cores, by `top` | 10 | 100 | 1,000 | 10,000 |
|---|---|---|---|---|
| A subset of four `backbone` feeds | 0.02 | 0.02 | 0.05 | 0.11 |
| One `scan` feed | 0.10 | 0.09 | 0.11 | 0.16 |
| 33 million sources and destinations, all tied | 0.13 | 0.13 | 0.15 | 0.17 |

## Limits

- **Without standbys, losing a node's tiles delays queries by 3 to 7 s at 2 billion packets/s**, which makes a run invalid. Rebuilding them reads eight
  times their bytes, and the delayed evaluations then fill the processors. That happened in four of the seven runs at 2 billion packets/s or more.
- **A scan's collector** needs about 2 cores and 190 MB/s at 31 million packets/s, and falls behind on a machine without that much room.
  That limits 320 cores to less than 2.5 billion packets/s.
- **About 140 cores are busy** at 2 billion packets/s, so 160 leave no room for a level-27 evaluation. That size has not been run.
- **400 separate machines of one core** failed at 200 million packets/s in the only attempt (`818ed28`): feeds were held back to about half of that rate.
- **The disk** limits one machine: 450 MB/s carry about 360 million packets/s, and a stall of 2 s makes a run invalid.
- **Queries are mostly a cost per second**, so they dominate the CPU time per packet at low rates.
- **Nodes below 384 MiB** return large freed extents at once to stay within their limit, and pay for it in page faults.
- **Slower than 0.1.0:** `raw` takes 7% more CPU time, and 400 nodes on one machine 4 to 6% more. The median run has an
  acknowledgement p99 of 202 instead of 110 ms in `reference`, and a query p99 of 345 instead of 214 ms in `scanner`.
- **Not measured:** a physical network. The comparison with GraphBLAS and ClickHouse is that of
  [release 0.1.0](performance-0.1.0.md).
