# Reducing the cost of evaluation

## Problem

Evaluation took 21 of the 82 ns per packet of `reference`, and 97 of the 206 ns of `scanner`. The aim
was to halve it. It fell by about a fifth.

## Where the links come from

A trace of every evaluation gave the unique links evaluated per ingested packet. The runs were
`reference --rate 260M` for 38 s and `scanner --rate 100M` for 33 s.

| Cuts | `reference` | `scanner` |
|---|---|---|
| Merged, levels 24 to 27 | 0.34 | 1.03 |
| Merged, levels 20 to 23 | 0.25 | 0.98 |
| Merged, levels 17 to 19 | 0.04 | 0.19 |
| One feed | 0.16 | 0.85 |
| Feed subsets | 0.08 | 0.31 |
| Open | 0.07 | 0.60 |
| All | 0.93 | 3.96 |

No class and level has much over a tenth of the links, so no special case removes much. Only work that is
done once per layer helps every class. A level-25 layer is read about seven times and a level-22 layer
four times.

## Reuse that was estimated and not built

The estimates come from the profile. Counting unique links has to compare all links of a cut, and that
is about 40% of an evaluation whatever is cached.

| Option | Estimated gain | Why not |
|---|---|---|
| Bounds per layer, corrected by the cut's duplicates | 12% | Residuals add up over layers and shards. With 30 nodes, those of level-22 layers reach the threshold and force a full exchange. |
| Complete row and column totals per layer | 30% | A quarter more memory, and twice as much for a scan. Filters and groups still need the present path. |
| A first round that announces heavy links, so that no second pass is needed | 15% | One contender that is not a candidate brings the pass back. |
| Skip the short rows of each layer and add their bound to the residual | 7% | Looser bounds |
| Sorted, compressed totals per scan layer | Two thirds of a full exchange, and half of its bytes | 3 more bytes per link and a second exchange format. It is the next step if scan-only cuts matter more. |

## What was built

- Kernels process three 32-bit columns instead of 64-bit keys and counts. A key range with 2^32 packets
  or more takes a slow path.
- Packed blocks store offsets from a base instead of deltas. Any link can be read directly, and 16
  unpack at once. That costs about 0.5 more bytes per scan link.
- Scan layers are sampled separately. In a common sample they displaced the links that decide the
  ranking, so that feed subsets with a scan needed a full exchange on separate machines.
- A shard selects its large counters with a histogram of their magnitudes, and samples one link in 256
  instead of 64. A pass over a small shard is one job instead of two or three.
- A reducer removes single-entry addresses with one bit per hash. That also counts them for
  `metrics=all`.
- The publisher's evaluations use at most half of a node's workers. The slowest queries of the trace
  were all sent within 0.3 s of a level-27 seal.

## Results

An idle 32-vCPU Zen 3 (AVX2), three alternating runs of `27497ec` and `701bf33`. Other parts of the
system also changed between them, and the changes above were not timed separately there.

| `evaluate_benchmark`, ns per stored link | Before | After |
|---|---|---|
| `backbone_1x20/top100` | 68, 69, 74 | 60, 63, 57 |
| `backbone_16x23/top100` | 9.2, 9.3, 10.0 | 8.7, 11.4, 8.3 |
| `backbone_16x25/top100` | 9.6, 9.4, 9.6 | 8.2, 8.4, 8.2 |
| `backbone_16x23/all_metrics` | 24.9, 24.7, 25.9 | 25.2, 25.6, 25.5 |
| `mixed_16x23/top100` | 9.6, 9.6, 11.2 | 8.8, 9.2, 9.4 |
| `packed_scan_1x27/top100` | 17.1, 17.0, 18.9 | 14.6, 14.7, 15.6 |
| `packed_scan_1x27/all_metrics` | 22.3, 22.6, 22.4 | 14.5, 14.8, 14.5 |
| `packed_flood_1x27/top100` | 21.4, 21.8, 21.6 | 19.5, 20.8, 19.3 |

| Runs of 28 s without checks | Before | After |
|---|---|---|
| `reference --rate 200M`: query workers, ns per packet | 25, 21, 22 | 18, 17, 19 |
| seal workers | 8.9, 7.2, 8.2 | 7.6, 7.5, 8.0 |
| all processes | 66, 58, 63 | 57, 56, 60 |
| worst query p99, ms | 216, 72, 112 | 203, 154, 89 |
| `scanner --rate 96M`: query workers | 104, 92, 103 | 76, 81, 84 |
| all processes | 171, 157, 174 | 145, 147, 153 |
| worst query p99, ms | 551, 272, 239 | 182, 391, 186 |

In both commits the query workers also run the log scans. The p99 is that of about 85 subset queries,
so it shows neither a gain nor a loss from limiting the publisher.

The Zen 3 machine's disk limits `scanner` to about 98 million packets/s. Two runs on the Zen 5, at 160
and 125 million, collapsed while other work took its cores: 25 of 32 in the second run, which needed
17 (138 ns per packet) and refused 914 queries. A higher valid rate is therefore not shown.

## Wrong guesses

These figures are profile shares on a Zen 5 with a load average of 80 to 280, in ns per stored link.

- Twice the lanes were expected to halve the time. The vector steps did halve (rows 0.9 to 0.5, removing
  duplicates 0.5 to 0.25), but each link also needs about three scalar random accesses at about 1 ns
  each, and 20 bytes from memory at 0.1 ns each. The floor of this algorithm there is about 7 ns.
- Smaller histogram tables: 2^11 slots and 2^12 buckets were within the noise, and half of that forced a
  full exchange. Prefetching the buckets took 3.5 ns and a scalar lookup 4.7, against 2.4.
- Loading the counts of a match inside the second pass's loop took 2.6 ns, because each cache miss
  stopped the loop. Fetching them afterwards takes 1.6.
- The compiler turned the duplicate test into a branch: 1.5 ns, against 0.9 with `hide_value`.
- The first singleton filter made a scan slower (33 against 28 ns), because the address of each store
  depended on a bitmap load. In isolation that loop takes 3.3 ns per entry, and 1.75 if it only records
  the old words for a vector pass.
- Scattering into 512 partitions takes 1.0 ns per entry in isolation and over 3 in the encoder. Three
  forms of the loop did not change that, and the cause was not found.
