# The speed of bytes and ports

## The problem

`volume` took 3.4 times the CPU time of `reference`, and 245 to 300 ns per packet on 28 servers. The target was twice `reference`, and a valid run at 1 billion packets/s.
**It now takes 2.3 to 2.4 times, so the first target is missed. The second has not been run with these changes.** No format changed.

A frame of `backbone` traffic has about 0.3 entries per packet. Profiles showed no single cause: collectors hashed, anonymized and sorted everything twice, the decoder and the merge were scalar, and every marginal was sorted.

## The whole job

32 cores with AVX2 that ran nothing else, 64 million packets/s for 20 s, without the oracle, in alternating runs. The new build also has other changes of that hour, which `reference` shows. CPU ns per packet:

| | a6e463ef | 80ec0a52 |
|---|---|---|
| `reference` | 101, 100, 95 | 96, 92, 88 |
| `volume` | 326, 313, 305 | 220, 220, 213 |
| Its collectors; their generator | 95; 16 | 52; 10 |
| Its queries, seals and ingest | 140, 26, 9 | 94, 20, 7 |
| Its p99 of `newest_merged`, ms | 260, 285, 289 | 91, 64, 55 |
| `volume-attack` at 24 million for 25 s, without faults | 456, 462, 525 | 370, 368, 349 |
| Its largest p99 of a class, ms | 1,233, 693, 954 | 414, 575, 700 |

The cores are hardware threads, so a run that keeps more of them busy also takes longer for each packet. The collector's stages take about 1.5 times as long in `volume` as alone.

## Each change

`bench/micro/volume_benchmark.cc` on the same kind of machine, one run each, in ns per packet with 28 parts.

| Stage | Before | f4efb47b | 36aca477 | Change |
|---|---|---|---|---|
| The generator's details | 11.5 | 6.2 | 5.0 | Integer arithmetic in a vectorized loop. The traffic is identical. |
| A frame; 11.1 without details | 52.7 | 33.4 | 26.0 | First, buckets by source prefix, in which each (link, service) is anonymized and sorted once for all slices. Then the links are derived from the entries. |
| Validation | 4.2 | 2.7 | 2.4 | The SIMD decoder |
| The merge to level 22; to level 25 | 6.9; 4.5 | 5.4; 2.7 | 4.5; 2.7 | That, a SIMD encoder, and three interleaved key ranges in a merge |
| Marginals of level 20; 22; 25 | 12.3; 6.9; 5.0 | 6.1; 4.0; 2.7 | 5.7; 2.9; 1.9 | No ports are decoded. First a hash table, then a counting sort. |
| Marginals of one slice, per packet of its frame | 5.6 | 2.5 | 3.5 | The counting sort lost here, until small marginals listed all entries. |

**Late store addresses (efe55518).** My first hash tables appended their evictions in the loop that loaded the slots. [merge-kernel](merge-kernel.md) had already found that this serializes the cache misses; I read it too late.
On a busy machine, a frame with details fell from 3.0 to 3.4 times one without to 2.1 to 2.9. In a profile of the whole job, the counter only fell from 14.7 to 11.4 ns.

**The cost per layer (80ec0a52).** With 16 feeds on 6 nodes, candidates were 1% of the profile, and I had estimated 1.5 ns for the large cluster. On 28 servers with 64 feeds they took 20 ns, and all queries 153 of 326.
`rank_merged_window` has that shape, with cached marginals. CPU ms per ranking of `top=100`, one run each on a busy machine:

| | Level 17 | Level 20 |
|---|---|---|
| Before | 541, with a second attempt at 3,200 candidates | 141 |
| A histogram before the hash table; small marginals list everything; jobs of several parts | 81 | 98 |
| And a filter of 16 bits per bucket for lookups | 63 | 79 |

Not measured by themselves: a shard keeps its layers between the two requests, queries share a part's table instead of copying it, unused marginals expire after 2 s instead of 10, and the lookup of an attack's repeated key.

**A long `top`** takes candidates again, if those of all shards fit in a sixteenth of the budget. At `top=2000` and level 25, a drill-down took 0.05 and 0.06 CPU seconds in 0.4.0, 0.13 and 0.12 before, and 0.07 and 0.08 now.
A query took 0.3 to 0.4 in all three, so I did not reproduce that part of the report.

## What failed

| Option or guess | Outcome |
|---|---|
| Exact marginals by linear probing | It is in f4efb47b. Slower than a direct-mapped table and a counting sort, except for the smallest. |
| Hashing every bucket of a fragment | A flood of one link has one bucket of 2^20 sums, and its collector took 9.5 CPU seconds for level 26, against 6.5 before. Such a bucket is now sorted with its repetitions: 5.5 and 6.5, against 5.5. |
| Fewer candidates per marginal | Not built. By my estimate, the bounds of 64 feeds add up to a third of the 100th value already. |
| No merge of volumes at level 22 | Not built. The merge to level 25 would read twice the entries, and a ranking four times the marginals. |
| The first profile on a fresh machine | 18% of it was the host's first touch of the guest's memory. Later runs touched the memory beforehand. |

Two fragments with details no longer share a block of links, which saved 10% of the links' bytes where it applied.

## What stands in the way

In the last profile, at 181 ns, no function has 5%. The counter has 6%, column decoding about 9%, the rest of the decoder 6%, marginals 5%, and encoding 5%.

1. **A table repeats its links.** It takes 2.06 bytes per packet beside the links' 0.9, and two of the five columns that a ranking decodes are those links. Sharing them needs a new format in frames, parts, spools and transfers.
2. **A window below level 20 decodes its whole frame,** and a ranking by bytes decodes its links too, although it reads none. `volume` decoded each part 6.9 times, and `reference` 4.4 times.
3. **A ranking by bytes precedes that by packets,** so the query waits for the slowest node four times.
4. **One link still loads one owner.** For level 26 of `port-flood` on six nodes, it took 1.0 and 1.5 CPU seconds against 2.1 to 2.5 before, which is 5 and 9 times the idlest node. Part of that is because idle nodes now take more, 0.2 s against 0.1, and the owner still holds all services.
   A design without a new codec: the link keeps one entry with its totals, and its services go to the tile of (link, service), under a protocol number that has no ports.
   I did not build it, because every path of `src/layers` drops a layer without links, and readers that skip the ports would count such packets twice.
5. A drill-down into that flood took 2 CPU seconds in some runs and 11 to 16 in others, which encoded volumes during the query. I saw it only in builds with hedges at every level, but did not confirm that cause.
