# Hierarchical hypersparse arrays, distributed by link hash

## Problem

64 feeds give 2 billion updates per second to matrices of 2^32 by 2^32. Analysts want exact
distinct counts (links, fan-out, fan-in) for eleven window sizes and any set of feeds. The figures
in this entry come from the research and prototype measurements that preceded the code; the other
entries have the measurements of the product.

## The data structure

| Option | Evidence | Outcome |
|---|---|---|
| Sketches (HyperLogLog, count-min) | Approximate | Excluded by the exactness promise |
| One hash table per open window | 20 to 33 ns per link once it leaves the cache, and eleven windows are open per feed | Rejected |
| SuiteSparse:GraphBLAS matrices in a cascade | 433 to 499 ns per packet, without anonymization | Test oracle and peer only |
| ClickHouse memory tables | 294 to 444 ns per packet | Peer only |
| Own sorted hypersparse arrays in a cascade | 31 to 40 ns per packet in an untuned prototype | Chosen |

The cascade fits the windows: a layer boundary is a window boundary, so the sum that makes a larger
layer also makes the larger window. Links per packet fall from 0.25 at 2^17 to 0.06 at 2^27, so each
higher layer costs less. The published hierarchical runs (75 billion updates per second) used
independent instances with no durability, no merge between instances and no queries, and cascade
inline. They say nothing about distribution, and their inline cascade is the stall that we must
avoid.

## The distribution

| A link's owner is chosen by | Scanner with 50 million destinations | Distinct counts across feeds |
|---|---|---|
| Feed | Stays on one node | Not additive: the same link occurs in several feeds |
| Source | Stays on one node | Fan-out is local |
| Source, with hot rows split on detection | Spreads after detection, but all feeds must agree on the split for every window, or equal links stop meeting | Fan-out is mostly local |
| 2D grid | Spreads over the square root of the nodes | Additive |
| Hash of the link | Spreads over all nodes with no detection | Additive |

We chose the link hash. Its price is that no node has a whole row or column, so every ranking needs
a distributed exact top-k.

The first plan had several tiles per node, each with its own layers. We made a tile only a unit of
placement (4,096 hash slots) and gave each node one layer per feed and range. The prototype had shown
that splitting finer costs bytes (6.0 bytes per link, 7.7 after a split into 128), and one layer per
node makes row totals exact per node in a single scan.

## What is replicated

Replicating the hierarchy would run every merge three times and put merges on the acknowledgement
path. We replicate only the log of anonymized layer-0 output. Layers and summaries are functions of
it, so any node can compute any tile, and a query passes explicit tile sets: nodes that disagree about
placement are slower but never wrong.

The publisher needs fencing, three copies, takeover and lookup by time. The log has all four, so its
frontiers and summaries are the records of one more log instead of a second mechanism.
