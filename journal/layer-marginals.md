# Sharing evaluation work through the marginals of layers

## Problem

Evaluation was to fall to a third of its CPU time per packet. **That was missed: it did not fall measurably in `reference`, and by under a tenth elsewhere.**
All figures are from a Zen 5 whose cores shared their hardware threads with other work. The same kernel took 4.3 to 7.9 ns per link, depending on that work.

A trace of every shard in `reference --rate 200M` (30 s, 16 cores, 18.4 ns per packet in `nodes.query`):

| Cuts | Stored links per packet | ns per packet |
|---|---|---|
| `index=open` | 0.93 | 5.6 |
| `index=K` and `latest` | 0.66 | 4.8 |
| One feed | 0.20 | 1.6 |
| `at=now`, where it differs | 0.13 | 1.0 |
| Peaks | 0.11 | 0.8 |
| Feed subsets | 0.10 | 0.7 |
| Outside the shards: mostly decoding parts, for levels 17 to 19 and the ends of open cuts | | 3.9 |

By step, full scans took 8.4 ns (6.5 per link), updates 3.8 (about 2.5 per retained link and 12 per changed one), second passes 1.3 and samples 1.0.
`scanner --rate 64M` streamed 10.2 links per packet, in 62 of its 83 ns; that run was overloaded.

Leaving out one step at a time gave these ns per link, for 16 feeds:

| Layers per feed | Read | Hash | Compare and remove duplicates | Histograms, sample and second pass |
|---|---|---|---|---|
| One of level 25 | 1.0 | 0.9 | 0.8 | 3.5 |
| Four of level 22 | 1.0 | 1.0 | 1.6 | 3.5 |

## Built and reverted: marginals

Commit 7d87aa71, "Evaluate from cached marginals and the repeats of links", replaced the updates of earlier scans. Each packed layer got the totals of all its rows and columns
once: a short list of heavy addresses, and the others sorted into buckets, at 4 bytes each. They add up over layers, so a scan only finds the repeated links and subtracts
them. It needs no sample and no second pass. Its answers equalled the old path's on ten inputs; it has no tests of its own and was not tuned.

Medians of five, in ns per stored link, for one of six owners:

| Input | Full scan | With cached marginals | Including their computation |
|---|---|---|---|
| 16 feeds, one level-22 layer each | 10.1 | 6.5 | 16.3 |
| 16 feeds, four level-22 layers each | 8.9 | 8.9 | 19.8 |
| The same with a scan, a flood and two `churn` feeds | 8.0 | 5.2 | 16.0 |
| 16 feeds, one level-25 layer each | 8.1 | 5.3 | 17.4 |
| An open cut, which an update evaluates in 4.6 | 8.0 | 7.5 | 16.7 |
| One level-25 layer, top 10 | 9.2 | 3.3 | 15.6 |

In `reference --rate 80M` on eight cores, `nodes.query` took 23.4 and 21.6 ns with marginals, against 19.9 and 19.6 without. The run of `scanner` was lost to a full disk.
The estimate had been a gain of a quarter. It underestimated the computation, the lookups of contenders in small layers, and the repeats, which are a third of the links of
several level-22 layers. An exact `unique_links` compares all links of a cut whatever is cached, and that is half of a scan.

## Kept

Commit 60ba1921:

| Change | Its own effect |
|---|---|
| The contender history takes two addresses per selected bucket. It took two per gap between the bucket's candidates, which doubled them at each evaluation, until they displaced the real contenders. | In traces of `uneven`, large updates with a second pass fell from 86% to 27%, and large scans from 84% to 55%. Not every run had the fault. |
| A second pass compares up to three ranges directly, and unpacks no axis that selects nothing | With the first, second passes fell from 2.7 to 1.4 ns per packet in those traces |
| The end of an open cut comes from the delivered fragments | 98% of those ends need no read. Decoded bytes fell by about 5% in `reference` and 10% in `uneven`; the rest are windows below level 20. |
| A top 10 samples 2,560 links instead of 6,144, and larger samples come from the index | Preparation fell from 0.61 to 0.51 ns per packet for single feeds |
| Retained layers are prefetched 512 links ahead instead of 2,048 | 1.75 to 1.45 ns per retained link |
| Kept scans are limited per size, an update's jobs are as long as a scan's, three steps on short rankings need no worker, and a few feeds wait less for merges | Meant for the p99; not timed separately |

Alternating runs of 26 s on eight cores, without and with that commit, in ns per packet of `nodes.query`:

| | Without | With |
|---|---|---|
| `reference --rate 100M` | 22.3, 21.0, 18.9 | 20.6, 21.4, 19.1 |
| `uneven --rate 90M` | 22.7, 23.2, 20.7 | 21.0, 20.3 |
| `scanner --rate 32M` | 56.6, 61.9, 61.9 | 63.9, 56.8, 49.8 |

The p99 of single feeds was 358 and 180 ms without, and 179 to 241 ms with it, in the five undisturbed runs of `scanner`. The other runs stalled for up to seconds in both
versions, so they say nothing about latency. In the two traces of `uneven`, the faster version evaluated 27% more open cuts for 7% more queries, which used up the gain:
a level evaluates its next open cut as soon as the last one ends. Against 2d2e39ac, `reference --rate 80M` took 19.9 and 19.6 ns instead of 20.7 and 18.5, with the new rollups included.

## Tried or estimated, and not kept

| Option | Outcome |
|---|---|
| Other sizes of key ranges, hash tables and prefetch distances | At best 10% faster in the sum alone, and nothing in a whole scan. Visiting a layer costs about 36 ns per key range. |
| Probing retained links while they are unpacked, and skipping the blocks of unchanged rows | 8% of an update in which under 2% of the links change, with AVX-512 and AVX2; 12 to 20% slower from 4% |
| Unlinking a duplicate from its hash chain | 9 to 16% slower |
| A hash table of all links of the open level-27 window | Estimated at a fifth of evaluation, for 400 MB per owner, and only with feeds at equal rates |
| Adding two kept scans and subtracting their overlap | Estimated at 4%, with the same condition |
| Disclosing the tails of all feeds whenever one moves | Estimated at 2% in `reference` and 7% in `uneven` |
| Keeping the level-17 counts of recent blocks from their validation | Estimated at 10%, and it spares their disk reads. It is the largest remaining step. |
