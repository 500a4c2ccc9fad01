# Merged windows: sum the feeds each time

## Problem

A merged window is the sum of one window per feed. It can be computed from the feeds' layers each
time, from the stored merged sums of its two halves, or from a standing sum that is updated as each
feed seals.

## Measurements

`evaluate_benchmark`, cases `top100` and `child_reuse` at commit `4539583`: 16 backbone feeds, one node's sixth of the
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
streaming path.

The standing sum has the same memory cost, and each of the 16 updates per window rewrites a sum that
one streaming evaluation reads only twice.

## All three with the whole query mix

`hierarchy_benchmark` ([cascade-levels.md](cascade-levels.md) has the method) later applied each
candidate to the merged windows of levels 24 to 27. It confirmed the decision. Times are ns per packet
with warm memory. In `uneven` the slowest feed seals no such window, so the three do the same work.

| Candidate | `reference` | Stored bytes | `uneven` | `scanner` | Stored bytes |
|---|---|---|---|---|---|
| **Stream the feeds** | 16.3, 17.3 | 2.9 | 9.3, 10.0, 10.0 | 54.2 | 5.5 |
| Reuse the children | 16.4, 17.1 | 6.1 | 9.2, 9.8, 9.9 | 55.9 | 17.2 |
| Standing sum | 22.9, 23.2 | 6.1 | 9.1, 9.9, 10.0 | 90.3 | 17.1 |

[In a cluster](cascade-levels.md#the-candidates-in-a-cluster), both alternatives were slower too.
