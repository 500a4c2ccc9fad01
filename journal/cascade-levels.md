# Which levels the tile owners keep

## Problem

Owners receive level-20 windows. Each further level costs a merge and 12 bytes per link for as long
as analysts ask about it (20 s), and saves work in every evaluation that uses it. The first version
kept levels 20, 23 and 27, all decoded, each for 25 s after its last use.

Its first profile (`reference` with 8 feeds, 100 million packets/s, 30 s) held 10.2 GB of layers,
3.4 bytes per packet. The top entry was no kernel of ours: page zeroing took 19% of all CPU, and
merges took under 3%. A separate test explained why. On this virtual machine the first touch of a
page cost 2.83 ns per byte, and 0.06 to 0.08 ns once the guest had used the page before. Resident
growth is therefore CPU time. Also, 25 s at 300 million packets/s would not have fitted in the
23 GB that six 8 GiB nodes give to layers.

## Measurements

One owner's sixth of 8 `backbone` feeds over 2^27 packets each, on one core of a machine with a load
average near 50. Absolute times are inflated by that load. Evaluations ran three times and merges
once.

| Layers of level | Layer count | Bytes per packet | Evaluation, ns per packet |
|---|---|---|---|
| 20 | 1,024 | 1.99 | 7.77 to 8.05 |
| 22 | 256 | 1.34 | 2.33 to 2.38 |
| 23 | 128 | 1.14 | 1.57 to 1.66 |
| 24 | 64 | 0.99 | 1.20 to 1.32 |
| 25 | 32 | 0.90 | 1.42 to 1.47 |
| 27 | 8 | 0.79 | 0.91 to 1.14 |

| Merge | 20-22 | 20-23 | 22-24 | 22-25 | 23-25 | 24-27 | 25-27 | 23-27 |
|---|---|---|---|---|---|---|---|---|
| ns per packet | 0.68 | 0.97 | 0.52 | 0.73 | 0.47 | 0.70 | 0.51 | 0.98 |

Two guesses were wrong. A larger ratio saves almost no merge time: 23 to 27 costs the same in one
step as in two, because comparisons, not memory, are the limit. And evaluation is not linear in the
links: past about 128 layers its cost per link rises, to about three times at 1,024. With 16 feeds,
levels 23 and 27 reach 256 layers in an open window.

## Options

Derived from the tables, not run end to end. "Links read" is the stored links per packet, summed over
one evaluation of each level from 21 to 27. Memory includes level 20 in encoded form (0.72).

| Levels above 20 | Merge, ns per packet | Links read | Bytes per packet |
|---|---|---|---|
| 23, 27, with level 20 decoded | 1.95 | 0.78 | 3.9 |
| 23, 25, 27 | 1.95 | 0.74 | 3.6 |
| 23, 25 | 1.44 | 0.75 | 2.8 |
| 22, 24, 27 | 1.90 | 0.71 | 3.8 |
| **22, 25** | 1.41 | 0.73 | 3.0 |

A level-27 layer has only 12% fewer links than four of level 25, and would be the largest burst of
work at the moment when every level seals. It is not built.

## Result

The change has three parts: levels 22 and 25; level 20 kept as the delivered bytes (4.4 instead of
12 bytes per link, for 5 ns per link on each use); and expiry 24 s after creation, because one query
at age 20 s used to keep a layer until 45 s. `reference` at 150 million packets/s for 20 s then held
3.1 bytes per packet. That figure includes cached scans, which the earlier one omits;
the earlier run had also begun to expire layers. Page zeroing was still 14% of CPU, since so short a
run only grows.

The split level stayed 20 without a comparison at that time. A block is one level-20 window, so level 17 would
send 0.25 instead of 0.156 links per packet. Level 22 would send 0.11, but levels 20 and 21 would
then come from the log. Levels 17 to 19 and open windows already do, and their responses are half as
many bytes as all deliveries (1.1 against 2.1 GB in that run).

## The candidates on three kinds of traffic

`hierarchy_benchmark` runs the real codec, split, merge and evaluation code for one owner's sixth of
2^31 packets, with the cuts that the publisher and 300 analysts request. It has no network, disk or
eviction, and its addresses are not anonymized. It assumes 300 million packets/s, or 150 for `scanner`.

Run one after the other on a loaded Zen 5, repeats of one candidate differed by a factor of two. They
now take turns at each step, and their ratios repeat within about 5%. Times are ns per packet. *Cold*
is a process's first run, which includes the first touch of the stored bytes.

| Split level; higher levels | `reference` | Cold | `uneven` | `scanner` | Cold |
|---|---|---|---|---|---|
| **20; 22, 25** | 16.3, 17.3 | 29.9 | 9.3, 10.0, 10.0 | 54.2 | 81 |
| 20; every level (ratio 2) | 14.6, 15.5 | 47.4 | 8.8, 9.5, 9.5 | 52.6 | 106 |
| 20; 22, 24, 26 (ratio 4) | 15.5, 16.3 | 32.1 | 9.0, 9.6, 9.7 | 53.3 | 85 |
| 20; 23, 26 (ratio 8) | 17.0, 17.6 | 29.6 | 9.4, 10.1, 10.3 | 55.2 | 81 |
| 17; 20, 22, 25 | 17.7, 19.1 | 39.3 | 12.5, 13.0, 13.4 | 55.3 | 90 |
| 22; 25 | 18.8, 19.8 | 27.8 | 9.5, 10.4, 10.4 | 62.4 | 86 |

| Bytes per packet, sent / stored | `reference` | `uneven` | `scanner` |
|---|---|---|---|
| **20; 22, 25** | 0.90 / 2.9 | 0.75 / 2.8 | 2.09 / 5.5 |
| Ratio 2 | 0.90 / 8.2 | 0.75 / 7.5 | 2.09 / 13.6 |
| Ratio 4 | 0.90 / 3.8 | 0.75 / 3.6 | 2.09 / 7.0 |
| Ratio 8 | 0.90 / 2.7 | 0.75 / 2.4 | 2.09 / 5.3 |
| Split at 17 | 1.26 / 5.3 | 1.26 / 5.2 | 1.97 / 8.4 |
| Split at 22 | 1.07 / 1.4 | 0.63 / 1.2 | 3.30 / 3.4 |

The levels stay. Against the expectation, ratio 2 is the fastest with warm memory, by 3 to 10%. But
24 s of its layers are 59 GB at this rate, more than the six nodes have. Ratio 4 gains 2 to 6% for 30%
more memory. Splitting at 22 halves the memory and costs 2 to 15% more time, and 58% more bytes on the
network with scans. It would suit nodes with little memory.

The tile function also stays. A two-dimensional grid would only shorten a full exchange. `reference`
had none in 2,518 evaluations, and in `scanner` they were about 16% of the nodes' CPU time.

## The candidates in a cluster

[cascade-candidates.patch](cascade-candidates.patch) selects the levels with `CASCADE_LEVELS="23 26"`,
and a [merged-window candidate](merged-windows.md) with `MERGED=children` or `MERGED=standing`. Its sums
are never evicted, so it suits only short runs. Another split level needs `kSplitLevel` and
`min_tiled_range_packets` changed.

Each candidate ran `trafmat bench SCENARIO --duration 30s --checks 0` with seeds 1 and 2, in random
order, at 40 million packets/s (25 for `scanner`). The machine had a load average of 70 to 200, so most
runs missed the latency limits, and their latencies say nothing. Only `uneven` reached level 27.
Cells are the nodes' ns per packet. In
parentheses is that time divided by the collectors', whose work is the same for all candidates.

| Candidate | `reference` | `uneven` | `scanner` | Layers in `reference`, GB |
|---|---|---|---|---|
| **20; 22, 25; stream the feeds** | 83 (4.1), 66 (4.3) | 56 (3.8), 79 (3.7) | 147 (5.8), 184 (5.8) | 4.2 |
| Ratio 2 | 100 (4.7), 78 (4.4) | 78 (4.6), 92 (3.9) | 189 (6.2), 215 (6.7) | 8.0 |
| Ratio 4 | 89 (4.5), 77 (3.8) | 54 (3.6), 81 (3.9) | 161 (5.7), 203 (6.1) | 4.6 |
| Ratio 8 | 83 (4.2), 87 (4.2) | 77 (3.6), 74 (3.4) | 172 (6.0), 182 (5.7) | 3.8 |
| Split at 17 | 102 (5.2), 113 (5.3) | 102 (5.1), 95 (4.4) | 184 (7.2), 236 (7.0) | 6.3 |
| Split at 22 | 89 (4.5), 95 (4.7) | 65 (3.4), 77 (3.3) | 173 (6.2), 202 (6.5) | 2.3 |
| Reuse the children | 85 (4.3), 88 (4.5) | Not run | 172 (7.1), 214 (6.6) | Sums not counted |
| Standing sum | 100 (4.9), 99 (5.0) | Not run | 186 (6.5), 219 (6.6) | Sums not counted |

The defaults stay. Ratios 4 and 8 are within the noise. Ratio 2 loses the lead that it had in one
process, because its memory must be faulted in. Splitting at 22 gains 10% in `uneven` and loses as much
in the other two. The merged-window candidates do nothing in `uneven`, which seals no such window.
