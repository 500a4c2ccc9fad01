# Full exchanges and the fixed cost of a shard

## Problem

`evaluate_benchmark` measured one shard in six. With all 32 shards of a cluster in one process, two
costs appeared that it had hidden. A full exchange took 22 to 52 ns per link instead of 13 to 22, because
each reducer starts without thresholds and has smaller partitions. A shard's fixed cost, 0.7 to 1.5 ms,
was most of a single feed's evaluation.

Times are ns per stored link on a shared Zen 5 with a load average of 15 to 100. Old and new ran at once
on one processor; compare only within a pair.

## Full exchange

The four changes were timed together. The shares are those of the old profile.

| Change | What it removes |
|---|---|
| The singleton filter sizes its bitmap to the partition, accepts any totals and ranks singletons itself. The old one needed 16,384 entries of equal totals and thresholds above them. | Score filter and sort, 34% of `scan_1x23` |
| A sample of 2,048 singletons shows a flat matrix. The old limit, 8,192, exceeded the sample of a top 10. | A histogram that could not succeed, 21% of `scan_1x23/top10` |
| Vector code adds the entries of one dominant address, so that the others bypass the encoder's cache | 18% of `flood_1x27` |
| Entries of one packet and one link take 3 bytes, and block headers are in a table at the end | A quarter of the bytes: 4.86 instead of 6.46 per link |

| Case, three pairs | Before | After |
|---|---|---|
| `exchange_scan_1x23/top10` | 34, 32, 30 | 12.6, 12.1, 12.0 |
| `exchange_scan_1x23/top100` | 22, 24, 18 | 16.9, 12.8, 12.5 |
| `exchange_scan_1x26/top10` | 19, 20, 17 | 15.5, 15.1, 14.5 |
| `exchange_scan_1x26/top100` | 16.9, 17.9, 16.2 | 15.1, 17.8, 18.8 |
| `exchange_flood_1x26/top10` | 37, 34, 38 | 26, 23, 21 |
| `exchange_flood_1x26/top100` | 31, 22, 26 | 17, 22, 20 |
| `exchange_churn_1x25/top100` | 17.8, 16.0, 15.2 | 12.9, 11.6, 11.2 |
| `backbone_16x23/all_metrics` | 25.5, 20.4, 23.7 | 23.2, 19.7, 21.2 |

A large scan at top 100 gains only the bytes: the old filter already worked there, and the new one has
a second pass. A bitmap of 2^21 bits took 14 to 17 ns on the level-26 cases, 2^22 took 14 to 18 and 2^23
14 to 20; the smallest also suits a 512 KiB cache.

The scatter into 512 partitions is now the largest item. In an isolated loop it takes 2.4 to 2.6 ns per
entry. Computing all positions first took 2.3, a counting sort 2.0, and nine vector partitions 2.3 to
2.5, so it stays. Sorting each block would bring an entry to about 17 bits for an estimated 2.5 ns per
link. That would pay between machines, but flat cuts are an estimated 2 of 200 cores in `attack`, so it
was not built. Totals kept per layer were not built for the same reason.

## Fixed cost

| Change, one pair each | `exchange_1x23/top100` | `exchange_64x20/top100` | `exchange_subset_2x24/top100` |
|---|---|---|---|
| Select large counters by vector bisection instead of a histogram of magnitudes; vectorize the flush | 38.5, 28.0 | 9.8, 9.2 | 12.4, 9.5 |
| Collect heavy links in columns instead of a `TopSelector`; record the second pass's matches at fixed addresses | 27.0, 24.2 | 8.6, 7.9 | |

Together, in three pairs: 50, 51, 48 to 32, 34, 31; 12.8, 12.6, 9.7 to 11.0, 11.3, 8.5; and 17.8, 17.0,
13.1 to 13.0, 12.8, 9.8.

## The cost per link did not move

`backbone_16x23/top100` went from 8.0, 7.2, 6.5 to 7.3, 7.2, 6.2. A link needs about four scalar
accesses at random addresses, and each takes 0.5 to 0.9 ns on this machine even in the first-level cache.

| Tried | Result |
|---|---|
| Histogram, isolated, ns per entry: as it is; loads grouped by 8; 32-bit counters; fused with the gather | 1.12; 1.03 to 1.07; 1.06; 1.25 |
| Key ranges of half, the same and twice the size | Within 6%, with no trend |
| Generation stamps instead of clearing the duplicate finder's table | 0 to 4%; not kept |
| Packing backbone layers, to read fewer bytes | Equal at one layer per feed, 14 to 29% slower at four |

The guess that evaluation waits for memory was wrong for 16 layers: summing them took 2.7 ns per link
from 6 MB and 2.4 from 78 MB. Only evaluating fewer links will help.
