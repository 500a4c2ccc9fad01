# Merged windows: sum the feeds each time

## Problem

A merged window is the sum of one window per feed. It can be computed from the feeds' layers each
time, from the stored merged sums of its two halves, or from a standing sum that is updated as each
feed seals.

## Measurements

`evaluate_benchmark`, cases `top100` and `child_reuse`: 16 backbone feeds, one node's sixth of the
tiles, CPU milliseconds per window. One run on a heavily loaded machine, where runs differ by up to 50%.
Child reuse is given its two children for free.

| Level | Layers | Stream the feeds' layers | Add the two children, store and evaluate |
|---|---|---|---|
| 23 | 16 | 31 | 27 |
| 23, with scan, flood and churn feeds | 16 | 80 | 81 |
| 25 | 64 | 128 | 143 |
| 25 | 16 | 84 | 143 |
| 26 | 128 | 255 | 558 (one iteration, so it includes first-touch page faults) |

The expectation was that child reuse would save a third, because its single layer needs no
deduplication. It does not: hashing costs the same for 2 layers or 128, and merging and storing the
children costs as much as that.

## Decision

Stream the feeds' layers. Child reuse is no faster, stores 12 more bytes per link for each level, and
helps only `index=K` over all feeds; `at=now`, open windows and feed subsets would still need the
streaming path. It was therefore built only as the benchmark case above and not run in a cluster.

The standing sum was not built. It has the same memory cost, and each of the 16 updates per window
rewrites a sum that one streaming evaluation reads only twice.
