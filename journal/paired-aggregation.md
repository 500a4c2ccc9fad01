# Aggregating both windows of a block together

## Problem

The aim was to halve the collectors' 19 ns per packet, by keeping the work on long-lived links across frames and by fusing passes.
**It was missed: the gain is about a tenth.** This entry says where the time is, and what did not help.

The machine was a shared Zen 5 with a load average of 40 to 140 and no performance counters; one binary varies by 2×. In a *pair*, two
builds of `block_benchmark` ran at once on one processor, so compare only within a pair. `time_feed` builds frames as a collector does.
Times are ns per packet, for backbone traffic, frames of 2^21 packets and 6 parts unless stated.

## Profile and roofline

`perf` inside `reference --feeds 4 --rate 80M` on 8 cores, one run each. "After" is before the changes to the planner, the digest and the prefetching.
The floor is the stage's instruction count at 0.08 ns each, which is what an isolated loop reaches on an idle core. It is an estimate.

| Stage | Before | After | Instructions per packet | Floor |
|---|---|---|---|---|
| Digest and header scan | 0.76 | 0.93 | 4 | 0.3 |
| Layer 0 | 2.76 | 2.20 | 9 | 0.7 |
| Into the buckets and out of them | 1.50 | 1.22 | 4 | 0.3 |
| Adding duplicates | 0.80 | 0.94 | 5 | 0.4 |
| Crypto-PAn and its cache | 1.69 | 1.37 | 5, of which 2 AES | 0.7 |
| Dividing into parts, sorting, summing | 1.34 | 1.17 | 6 | 0.5 |
| Pairing and encoding | 1.56 | 1.20 | 7 | 0.6 |
| Kernel, allocator, parity and the rest | 3.0 | 2.9 | | |
| All, without the generator | 13.4 | 11.9 | | |

Every loop takes 0.15 to 0.3 ns per instruction in the running system, whatever it does, probably because two virtual processors share a core.
No symbol has more than 1 ns. So only fewer instructions help, and half of them would need another algorithm, not tuning.

## Keeping work across frames: not built

A frame has 275,000 links, and only about 9,000 of them are the long-lived ones that carry 70% of the packets. Layer 0 already reduces those to
one entry each. The cost is in the others. A simulation on the generator's traffic gave:

| Remembered | Links | Share of a frame's links that is found |
|---|---|---|
| The previous frame | 275,000 | 32% |
| Two frames | 461,000 | 40% |
| Three frames | 626,000 | 44% |

A found link saves anonymizing and sorting, about 19 ns. All links would pay a lookup in 4 MiB or more per feed, a merge and an update of the table,
estimated at 10 ns: a loss on `backbone`, and a larger one on `churn`. Keeping layer 0's residents across frames lowers its misses from 0.292 to 0.289.
The same overlap is free *inside* a frame, whose two windows have 326,000 links, of which 275,000 are distinct. That is what was built.

## Design

A link's counts in both fragments of a block are one 64-bit word, with a nibble per slice. A slice count above 7 moves that fragment's counts to a side
table, which about 4% of the links need. So the buckets of both windows are deduplicated, anonymized and sorted together in 16-byte entries, and the merge of two
sorted fragments is gone. The encoder reads the nibbles with vector instructions. A single packet leaves layer 0 as an 8-byte word, as in a scan. The format did not change, and nor did the pinned hash of a frame.

Frames that nodes build from raw batches now pair their windows too.

## Layer 0: two replacement policies

Most packets hit, and a hit needs no eviction. *Admission* only reads the resident key and increments a byte; a miss becomes a word, and 8 misses
in 256 packets may replace an idle resident. In isolation it is no faster than evicting (0.9 against 0.8 ns, before the 0.25 that eviction needs to find the evicted entries).
The gain is downstream: frequent links keep their slots, so their counts are not cut into many entries. The estimate had been half the time, from counting instructions too optimistically.

| Simulated misses per packet, 2^14 slots | 2 admissions per 256 packets | 4 | 16 |
|---|---|---|---|
| Replace any resident | 0.336 | 0.323 | 0.308 |
| Replace only a resident without counts in two slices | 0.310 | 0.294 | 0.271 |

Admission alone would have fitted the generator, whose packets are independent. The benchmark's new shape `trains` has about as many links, but 70% of its packets repeat one of the
last 2^14, and a train ends before it is admitted.

| Pairs | `backbone` | `trains` (2^20, unsplit) | `bursts` (the same) |
|---|---|---|---|
| Only admission; only eviction | 9.0; 10.2 | 17.1; 12.8 | 10.3; 6.9 |

So the table has both, and its miss ratio chooses: it starts by evicting, tries admission after 2^15 packets, and goes back for 2^18 packets if that misses 0.1 more per packet.

## Each change by itself

Shares are of `time_feed`'s profile, where the builder has about 62%.

| Change | Before | After | Kept |
|---|---|---|---|
| Joint aggregation with admission (pair) | 8.1 | 7.1 | Yes |
| Vectorized column planner, with the same result | 1.9% | 1.0% | Yes |
| Both NH passes in one loop | 2.1% | 1.4% | Yes |
| Prefetch a part's chunks during the sort | 1.3% | 1.0% | Yes |
| The merger leaves an overflowing sum as two entries, and wide counts use vectors | 9.6% | 4.5% | Yes |
| Keys and counts of layer 0 in separate arrays: lookups and hits; admission | 8.1%; 1.9% | 8.1%; 4.0% | No |
| A gather instruction for the resident keys (isolated, ns) | 0.43 | 0.47 | No |
| Header scan that replaces invalid headers afterwards: backbone; `half_invalid` (pair, with the other changes) | 2.4%; 6.3 | 2.5%; 7.9 | No |
| Joint aggregation of `churn`, whose blocks are then divided again (encoding, pair) | 23.8 | 24.5 | No |
| Column decoder specialized by the form of a tier, and unrolled lookups (validation, pair) | 1.39 | 1.25 | Yes |
| Range check for consecutive tiles (validation, pair) | 0.95 | 0.87 | Yes |

Clang 19 ignores `unroll_count` beside `vectorize(disable)`. Unrolling by hand let its other vectorizer emit gather instructions; `visit_indexes` prevents both.
That gained nothing measurable in the collector.

## Result

Three pairs of the old and new builder, as ratios of their times. The last change, which gains 4% of the encoding of `trains`, is not included.

| `time_feed` | Build | Validate and decode |
|---|---|---|
| `backbone` | 0.84, 0.85, 0.87 | 0.96, 0.86, 1.01 |
| The same with AVX2, except for AES | 0.79, 0.85, 0.84 | 0.88, 0.89, 0.84 |
| 32 parts | 0.83, 0.84, 0.84 | 0.85, 0.86, 0.79 |
| One window per frame | 0.93, 0.95, 0.93 | 0.87, 0.80, 0.83 |
| `churn` | 1.34, 0.92, 0.96 | 0.87, 0.80, 0.85 |
| `scan` | 1.05, 0.97, 1.00 | 0.85, 0.89, 0.89 |
| `flood` | 0.84, 0.93, 0.94 | 0.76, 0.79, 0.81 |
| `trains` | **1.13, 1.09, 1.15** | 0.81, 0.86, 0.90 |
| `time_build_frame`, 2^17 headers, unsplit | 1.02, 1.03, 1.06 | |

`trains` is slower because many of its links need wide counts, and because its windows, which share almost no link, are aggregated together and divided again.
Nibbles of up to 15 would need fewer wide counts; that was not built. A frame of one header takes 5.4 instead of 2.7 µs, because it has 64 buckets.

Alternating runs on 8 cores, with a new seed per pair and `--checks 0`. The new build also had other changes to the nodes. The first old run missed the query limits.

| ns per packet | Old | New |
|---|---|---|
| `reference --feeds 4 --rate 76M`, 12 s: collectors without the generator | 12.3, 14.0, 14.1 | 11.6, 12.1, 12.3 |
| The same: validation and merges | 6.7, 3.8, 6.2 | 4.2, 4.0, 5.2 |
| One such feed on 2 cores, 8 s: collectors without the generator | 13.8, 14.6, 13.7 | 12.2, 12.8, 12.4 |
| `raw --feeds 2 --rate 38M`, 8 s: ingest workers | 14.4, 13.1, 14.9 | 13.4, 12.3, 14.1 |
| One `scan` feed at 31 million packets/s, one run: its collector | 36.6 (1.13 cores) | 35.2 (1.09 cores) |

The bytes of `raw` did not fall, so few of its frames were paired at that rate. Nothing was measured with 16 or 64 feeds on a full machine.

## What is left

Validation's kernels took 1.7 ns of the ingest workers' 3 ns in a node. The rest is probably the first touch of the new layers, checksums and task switches. A paired part's last chunk is copied
because its size is unknown, about 0.1 ns. Only a format without slice counts, or pseudonyms that keep 24 instead of 32 bits of prefix, would remove a whole stage.
A byte column fits as a second payload array beside `BlockCounts`, but single packets would then need more than one word.
