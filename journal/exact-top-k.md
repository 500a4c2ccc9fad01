# Exact top-k over a sum of layers

## Problem

Every answer needs four exact rankings and the number of unique links of a sum of 1 to several
hundred sorted layers, spread over nodes by link hash. The workload evaluates more than one stored
link per ingested packet, so the cost per link is a large part of the cost per packet. The prototype
(merge the feeds, scan the rows, sort the columns) took 27 ns per link on an idle core.

All figures here come from `evaluate_benchmark` on one worker, in CPU ns per stored link, on a 2.6 GHz
Zen 5 VM whose 32 vCPUs had a load average of 40 to 190 from other work. Runs of one binary differ by
up to 50%, and no idle machine was available. Compare only within a table. `16x23` means the windows of
level 23 of 16 feeds, restricted to one node's sixth of the tiles; `16x26` has 8 layers per feed.

## The algorithm

| Option | Outcome |
|---|---|
| Exchange every address's totals | Built; it is the fallback. 37 to 50 ns on `16x23`, against 12 to 16 for the chosen method. |
| Histogram without candidates, then count the heavy buckets in a second pass | Not built. It yields no lower bound, so the number of buckets to refine is a guess, and the heavy buckets hold a large share of all links, which would be deduplicated twice. |
| Sampled candidates counted exactly, buckets for the rest, then exchange only contenders | Chosen. |

Classic TPUT has three rounds and needs each node's exact totals for all addresses, which is the
expensive part. Bucket bounds replace its second round, and "selected hash ranges" describes both a few
hundred contenders and the full exchange, so there is one exchange mechanism, not a fast and a slow one.

A uniform sample of links misses addresses with one very heavy link. The scan therefore also keeps the
heaviest 4k links as lower bounds. The hope that the second pass would usually be unnecessary was wrong:
on backbone traffic 34 to 78 of the 226 to 393 selected ranges per axis were not candidates, in every
case measured. The second pass is now built to run near memory speed instead.

The first rule for the number of buckets counted the singletons in the sample. Links repeated across
layers made those look rare, and on `16x26` the residual bound (3640 links) came close to the threshold
(5421); crossing it triples the cost. The rule now counts everything outside the sample's top k.

## Summing the layers

Only the number of links needs deduplication, not order. Three alternating runs on `16x23`:

| Method | ns per link |
|---|---|
| SIMD merge tree that stores the sum (`sum_layers`) | 9.9, 11.4, 9.9 |
| Hash each range of about 2048 links: write indexes, read them back, repeat for collisions | 7.3, 6.4, 7.2 |
| Hash each range with one exchange per key, which forms chains (chosen) | 4.4, 4.5, 4.5 |
| The same, followed by a merge tree, for callers that need key order | 13.3, 13.9, 12.5 |

Table load (1/3 to 1/12), range size (1024 to 8192) and prefetch distance (96 to 400 links) changed the
whole evaluation by less than the noise.

## Versions

Three alternating runs each, top 100 unless stated; minimum to maximum.

| Input | v0 | v1 | v2 | v3 |
|---|---|---|---|---|
| backbone `16x20` | 23-34 | 16-26 | 16-18 | 16-21 |
| backbone `16x23` | 16-22 | 12-15 | 10-14 | 12-16 |
| backbone `16x26` | 19-23 | 13-16 | 11-18 | 15-17 |
| `16x23` with a scan, a flood and two churn feeds | 16-18 | 12-14 | 11-14 | 12-13 |
| `16x23`, `metrics=all` | 49-50 | 38-48 | 37-47 | 37-50 |
| `16x23`, top 10,000 | 57-68 | 51-62 | 51-63 | 53-58 |
| scan, 1 layer | 51-56 | 33-42 | 29-35 | 24-37 |
| scan, 8 layers | 54-76 | 38-53 | 39-47 | 31-43 |
| flood, 8 layers | 67-71 | 53-61 | 44-53 | 30-48 |

Each change by itself, as its share of the profile before and after:

- v1, chained duplicate finder: see the table above.
- v1, second pass through a Bloom filter in registers instead of a gathered bitmap: 5.9 to 2.3 ns on
  `16x26`.
- v1, slices kept between passes: their binary searches fell from 3.0 to 1.5 ns with 128 layers.
- v1, one-pass partitioning in the encoder instead of a counting sort, and bypassing its cache on flat
  data: 21 to 9 ns on the 8-layer scan.
- v1, reducers group by radix and hash instead of sorting. Highway 1.0.3's sorter spent 13% of a small
  evaluation in `getrandom`.
- v2, range selection in one SIMD loop and four rounds instead of five: 10.7 to 4.6 ns on the scan.
  Reducers keep 4-byte entries: 13.2 to 8.9 ns.
- v3, later passes skip deduplication in key ranges where the first found no duplicate, and single layers
  are not divided into ranges. It affects only the last three rows.

Tried on Zipf addresses without gain (median ns per entry): gather then add 1.5 (kept); the two
interleaved 1.55; scalar lookup 2.0; tag beside its counters 1.6. A 16-bit chain table took 1.3 against
1.1 to 1.2 for 32 bits.

## Memory of concurrent exchanges

With four scan feeds and 300 analysts, every query is a full exchange, and the nodes' peak resident memory
was 4.7 to 7 GB above their layers. The guess was that up to 18 concurrent rounds caused it, so large
rounds were made to take turns on each coordinator. In one 20 s run of `scan-memory` each, on an
overloaded machine, the excess was 4.5 GB with that limit and 4.8 GB without, and latency did not improve.
The change was dropped. The excess is not yet attributed; job scratch memory, the log cache and the
allocator are the other candidates.

## Distance from the roofline

The goal was 5 ns, from a guess of one to two cycles per random access in L2. Measured under the same
load, one exchange takes 1.1 to 1.2 ns and one candidate lookup with its addition 1.5 ns. A link needs
one of the first and up to two of the second, and reading it twice from memory took about 3 ns: about
7 ns for this algorithm on this machine, against 11 to 17 measured. No remaining item is above 20% of
the profile. The next large gain is to evaluate fewer links, not to make a link cheaper.

A shard also has a fixed cost of 2 to 4 ms for a top 100 (sampling, selection, thread wake-ups), which
dominates below about 200,000 links.
