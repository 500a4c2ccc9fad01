# Evaluating scans and floods within the memory limit

## Problem

A ranking whose end is not above the background needs a full exchange. On a packed level-27 scan
window it read the layers five times, and nodes exceeded `memory_limit` (340 of 256 MiB).

All figures are from a 32-vCPU machine with a load average of 60 to 130 from other work.

## CPU time

`evaluate_benchmark`, ns per stored link, three alternating runs.

| Case | Before | After |
|---|---|---|
| `packed_scan_1x27/top100` | 43, 49, 43 | 31, 32, 27 |
| `packed_scan_1x27/all_metrics` | 41, 55, 43 | 34, 33, 34 |
| `packed_scan_1x27/top10000` | 41, 53, 42 | 39, 38, 42 |
| `packed_flood_1x27/top100` | 49, 49, 47 | 36, 34, 38 |
| `backbone_16x23/top10000` | 47, 62, 56 | 52, 55, 55 |
| `backbone_16x23/top100` | 11.9, 12.2, 11.3 | 12.6, 13.4, 12.7 |
| The same, both programs at once on the same cores, six runs | 9.4 to 11.6 | 9.4 to 13.0 |

Only the last change was timed by itself. The effects below are profile shares of the first case,
scaled to 41 ns before and 33 ns after.

| Change | Stage | Before | After |
|---|---|---|---|
| A round holds a whole axis (5 instead of 3 bytes per link), so there are 2 rounds instead of 4 | Selection by hash | 4 | 0 |
| Packed slices are decoded by block in the cache; with the first change, 3 reads instead of 5 | Unpacking and copying | 14 | 8 |
| Encoders finish messages instead of growing and copying them | Copies | 3.5 | 1 |
| Reducers add one-byte scores per bucket and rank only the full buckets | Reducer | 11 | 11 |

The reducer's filter is the disappointment: the guess was 2 ns per entry, and it takes 6. It leaves
almost nothing to rank, but its two passes wait for the cache. Its table then went from 512 to 256 KiB,
and a job stops filtering once a quarter of a partition passes. The filter by itself, on
`packed_scan_1x27`, with both programs running at once:

| Query | Without | With |
|---|---|---|
| Top 100 | 42, 33, 37 | 28, 29, 32 |
| Top 10,000 | 41, 37, 33 | 39, 41, 39 |
| `metrics=all`, counting addresses in a bitmap | 31, 29, 27 | 36, 35, 29 |

The first table still has it in all three cases. It is now used only up to top 1000, and the bitmap
(commit `077b591`) was removed.

Tried without gain:

- SIMD preparation of buckets, scores and entries, with a gather in the second pass: 30.6 under the
  profiler against 33.1 and 27.4 for the scalar code. In a standalone loop one scattered store takes
  1.2 to 1.7 ns and one byte update 0.8 to 1.0.
- In that loop: prefetching the target (1.2 to 1.6), computing all positions first (1.6 to 2.0), and
  128 instead of 512 partitions (1.1 to 1.3).

Not built: exchanging rows in key order. It needs a second format and reducer, and rows are 37% of a
scan's entries.

## Resident memory

jemalloc heap profiles of the fullest node under `bench hot-row --feeds 2 --rate 10M --memory-limit
256MiB` showed 238 MiB allocated against a budget of 179: 108 in RPC receive buffers, 34 in the
leader's split of one window, 24 in packed layers, 15 in outgoing totals and 15 in sketches.

| Version, one run each | Peak MiB, 5 analysts | 100 analysts |
|---|---|---|
| Before | 302 | |
| Sessions' frame windows follow the budget; shards wait for memory; sketches free their buckets; unreserved resident memory is charged | 197 | 289 |
| Reducers reserve before they fetch | | 224 |
| The oldest evaluation does not wait (final) | 211 | 217 |

The first guess for the receive buffers was frames alone. With 100 analysts they were still 97 MiB: a
node whose own round waited for memory kept receiving every other shard's totals, so the fullest node
filled further. Reserving first left 37 MiB.

Plain waiting stalled: with 64 MiB nodes, 33 of 251 queries were refused. Evaluations hold layers on
one node while they wait on another. They are now ordered by start time, and a node's oldest one
exceeds the budget; none was refused. Such nodes still peak near 100 MiB or more, because code, stacks
and thread caches take about 55.

`bench exchange --nodes 8 --rate 12M --analysts 20 --memory-limit 192MiB` peaked at 182 MiB with the
second version.

The same order limits a node to two large exchanges. `scan-memory`, overloaded in both runs:

| | Bytes per link | Median query, newest merged | Merged level 27 |
|---|---|---|---|
| No limit | 17.8 | 22 s | 23 s |
| Two at once | 14.5 | 0.4 s | 18 s |

An earlier limit per coordinator ([exact-top-k.md](exact-top-k.md)) had no effect; it still allowed
one large exchange for each of the six coordinators on every node.

## Queries during a level-27 seal

An analyst's exchange waited for all of the publisher's, which take about 4 s in `scan-memory`. These runs are on
idle Zen 3 machines. A class has 10 to 400 queries, so its p99 depends on which ones fall into the seal.

| Version | Worst query p99, s | Slowest seal to answer, s | Bytes per link |
|---|---|---|---|
| Before | 5.1, 0.2, 0.9, 1.3, 3.1, 1.5 | 5.4, 4.1, 4.5, 5.3, 5.2, 4.0 | 15 to 15.9 |
| One analyst bypasses the wait; rounds of 192 MiB on all workers (`1d45260`) | 1.5, 0.7, 2.2 | 3.8, 6.1, 4.2 | 16, 16, 17 |
| The bypass, the old rounds, and paged fetches | 1.1, 0.6, 0.8, 0.3, 0.5, 0.3 | 4.5, 3.7, 4.2, 4.1, 5.4, 4.1 | 15.7 to 17.5 |
| Also no [prefault](allocator.md) after a pause | 0.2, 2.0, 1.2 | 3.7, 4.4, 4.0 | 15.2, 17.9, 14.7 |

Two guesses were wrong. Giving large rounds all workers did not shorten the seal. Paged fetches should save about 2
bytes per link, because a node receives into the messages that it has sent, but they saved 1 at most.

The peak of 17.9 is probably a bypassing round of about 110 MiB, so the bypass is now limited to 64 MiB. The CPU time
per link did not change: `scanner --rate 96M` took 139, 148 and 147 ns per packet against 140, 140 and 141. Its profile
is led by the histogram (20% of evaluation) and reading layers (14%), for which no new idea was found.
