# The merge and split kernels

## Problem

Every link passes through one split and five two-way merges. The goal for the whole path from a
committed frame to the last layer is 5 ns per packet, at 0.156 links per packet. A branchless scalar
merge had been measured at 3.2 ns per link.

## Design

A merge step takes 16 links from each input, selects the smallest 16 and sorts them with a bitonic
network. Counts are widened to 64-bit lanes, so one Highway kernel serves every target. A sum of k
layers is a tree of such merges over batches of 12,288 links, which stay in the cache.

## Attempts

Counting instructions predicted 30 cycles per step. It took about 110. The first kernel removed
duplicates in the same loop, so each store address depended on the whole network. The block codec
had shown that on this machine a late store address delays later loads, as if speculative store
bypass were disabled on the host. The second kernel stores at fixed addresses and compresses in a
separate pass. The split was changed likewise, from a scalar scatter to one SIMD pass per owner (up
to 16 owners) or a counting sort of indices.

`tile_path_benchmark` on `backbone`, alternating, three runs each, ns per input link. The load
average was near 38 on 32 cores.

| Kernel | First | Second |
|---|---|---|
| Sum of 2 layers | 2.50, 2.65, 2.99 | 2.10, 2.10, 2.36 |
| Sum of 4 | 4.04, 4.20, 4.88 | 3.44, 3.71, 4.06 |
| Sum of 8 | 5.55, 5.68, 6.80 | 5.42, 5.14, 5.81 |
| Sum of 16 | 8.33, 7.42, 7.56 | 7.26, 7.50, 7.73 |
| Split into 6 | 4.84, 6.64, 7.32 | 5.03, 4.38, 3.96 |
| Split into 64 | 7.37, 10.95, 8.55 | 7.80, 7.11, 5.98 |
| Split into 400 | 7.98, 13.65, 13.02 | 11.46, 12.54, 10.67 |
| Filter to 1/6 | 1.85, 2.63, 2.54 | 2.38, 2.86, 1.95 |

The guess was mostly wrong: the gain is up to 20% for merges and about 30% for a small split, not the
expected factor of three, and the filter did not gain. The profile of the second kernel is spread
over the network's chain of compares and masked moves. The second version stays.

Not tried: sorting keys with the lane index packed into their low bits, which would take the counts
out of the network. Merges are 1.4 ns per packet, so it could save about 0.4.

## One scatter for every number of owners

A later microbenchmark showed no delay from late store addresses unless the load behind them misses
the cache. The split therefore became one scalar pass into a cached buffer per owner. Both versions
ran at once on one processor, in ns per link:

| Owners | 6 | 16 | 30 | 64 | 400 |
|---|---|---|---|---|---|
| A SIMD pass per owner, or a counting sort | 5.9 | 8.9 | 11.6 | 8.7 | 14.0 |
| Scatter, 1,040 links per buffer | 5.3 | 5.1 | 7.4 | 6.2 | 19.6 |
| Scatter, 208 links per buffer | 7.7 | 6.9 | 9.9 | 7.5 | 16.9 |
| Second run: the old version | 5.1 | | | 8.0 | 12.4 |
| Second run: buffers that shrink with the owners (chosen) | 4.4 | 4.1 | 4.4 | 6.5 | 14.2 |

Prefetching the output of a merge and compressing its counts without widening them changed nothing
(3.27 against 3.39 ns for four layers).

## The whole path

On the same loaded machine, in ns per packet, from the per-link times:

| Decode frame | Split | Encode | Decode | Merges | Total |
|---|---|---|---|---|---|
| 1.06 | 0.68 | 1.67 | 0.80 | 1.41 | 5.6 |

The codec between leader and owner is the largest part. The packed form would take 7.0 instead of
15.8 ns per link for both directions, but 7.4 instead of 4.4 bytes. That wins 1 ns per packet on
loopback (0.7 ns per byte) and loses 1.4 between the test machines (6 ns per byte), where bytes on
the wire also limit the rate. The smaller encoding stays.
