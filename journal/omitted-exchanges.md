# Omitting the exchange, and the limit of the scan

## Problem

Evaluation was to fall by half, from 19 to 24 ns per packet. **That was missed: it fell by a tenth in `reference`, and by less elsewhere.** The scan's kernels gained nothing from any change below.
Every cut also waited twice for its slowest node.

The *replay* below is a scratch program that evaluates a sequence of sealed and open cuts, as analysts request them, with the real `Shard` and `ScanCache`. Its `exchange` shape has 64 feeds and
one owner of 28, or all 28 where it counts exchanges. A busy sibling thread slows the same code by up to 1.9 times on this Zen 5, so all variants ran at once on one processor. Equal programs then differ by 1 to 2%.

A full scan of the `exchange` shape took 6.5 to 9 ns per stored link:

| Histograms and row totals | Finding duplicates | Reading | Second passes | Slices, samples, counters and bounds |
|---|---|---|---|---|
| 26% | 28% | 17% | 5%; 14% in updates | Most of the rest |

## Kept

| Change | Its own effect |
|---|---|
| Jobs of 2^21 to 2^22 links instead of 2^20, with equal sizes. Each slices every layer and flushes its counters. | With 2^22 alone, the replay fell from 11.9 to 11.0 ns per packet in the `exchange` shape, and from 7.0 to 6.8 in that of `reference`. A job now takes up to about 35 ms. |
| A second pass that lacks only a few sources searches their rows. That was most second passes of large shards. | With the first, 12.0 to 10.9, and 7.8 to 7.6. Not timed alone. |
| Shards of every size remember contenders. Below 2^19 links, nine in ten had a second pass. | Timed with the next |
| A report lists the exact totals of the remembered contenders. If no other address can reach a ranking, the coordinator sends `evaluate.release` instead of an exchange, and does not wait for it. | 55 to 60% of the evaluations of `reference`, and 41% in `uneven`, had no exchange. |

One idle machine of 32 cores, at 250 million packets/s for 30 s, alternating, on new seeds. Both columns are efe55518, without and with these changes. `uneven` also had the
eviction patch below. These runs had no oracle; a smaller one had 65 exact answers. `scanner` was timed only in the replay, where the first two changes gave 11.5 against 10.9.

| `nodes.query`, ns per packet | Without | With |
|---|---|---|
| `reference` | 24.5, 25.2, 25.1 | 22.4, 22.5, 22.2 |
| `uneven` | 21.3, 22.3, 22.1 | 21.6, 20.0, 20.5 |
| Median of single feeds in `reference`, ms | 13.0, 11.5, 11.1 | 8.8, 9.0, 8.7 |

## A wrong guess

The replay omitted most exchanges of large cuts. **On 28 machines, half of the single feeds had none, but only 7 of 234 traced merged cuts did.** The replay had evaluated each small window just before the large ones that contain it.
New packets always bring a few sources whose one heavy link is half of the last ranked value. The sum of 28 shards' largest unlisted buckets is the other half, so they are contenders, and no other shard has counted them.
With 64 feeds, every merged window up to level 22 that has new packets therefore needs an exchange, as the replay then confirmed. Why the cuts of higher levels all had one too is not shown; the small windows probably displace their contenders from the history.

The mean bucket is far below that bound. A bitmap of the small buckets in each report, about 5 KB, would exclude about two thirds of these sources. A new window has three to eight, so most would still need the exchange. It was not built.

## Tried, and not kept

| Option | Outcome |
|---|---|
| [Duplicates by the last writer of a slot](evaluation-last-writer-table.patch), with vector comparisons, no chains and no clearing | 9.86 against 9.90 ns per packet, and 8.32 against 8.52 in `reference`: its gathers cost what the branches did. |
| Scalar loads instead of the histogram's gather; both fused with the addition; unrolled additions | 1% faster; 5% slower; equal |
| Half the buckets; a quarter | Up to 6% faster in full scans and nothing overall; 1.4 to 1.7 times slower, from loose bounds |
| Prefetch distances of 16 to 1,024 links, other sizes of key ranges, a larger Bloom filter for updates, fewer probes of it | Within 3%, mostly slower |
| Removing duplicates in batches for the first-level cache; generation stamps; a sample of half the size or less | Within 2% |
| Other cost limits for updates: 0.7 and 1.05 | Both slower than 0.9. Without updates, the replay takes a fifth more. |
| [Evicting kept scans by bytes per link](evaluation-scan-eviction.patch) | 22.4, 22.8, 23.3 against 22.4, 22.5, 22.2 in `reference`, with as many updates |
| [A separate history for large cuts, reported whole](evaluation-large-history.patch) | In the replay with 28 owners, 4 instead of 7 of 11 large cuts had an exchange. In `reference`, 55% of the evaluations had none instead of 58%, at 24.6, 24.3, 25.9 against 25.7, 25.1, 25.0 ns. Not tried on 28 machines, where it might gain. |
| One history per power of two of links | Over twice as many exchanges of large cuts |

## Estimated, and not built

| Option | Estimate |
|---|---|
| Decoding the newest windows of levels 17 to 19 in one pass, on demand or during validation | One window takes 35 µs per part, and validation 49. They would save about 0.4 or 1 ns per packet; the second costs 0.5 even without analysts. |
| Adding the sketches of smaller windows, and counting only duplicates | A tenth of a sealed cut, and only with equal candidates in all of them |
| An index of each owner's recent links, so that a cut reads only the recurring ones | 15 ns to 10, for about 300 MB per owner, and far more with a scan |

## What stands in the way

The queries make an owner read about two stored links per packet. An exact `unique_links` compares them all, which with the reading is 45% of a scan; so even free rankings would not halve it.
A link needs about four accesses at random addresses, of 0.3 to 0.5 ns each in an isolated loop, and seven variations of those loops changed nothing. Only fewer or smaller evaluations will help.
Merges are alike: 1.2 ns per packet in the replay, of which the merge network is under half. The rest of `nodes.seal` was not examined.
