# An event loop for queries

## Problem

A query for a stored summary had a median of 1.0 ms and a p99 of 8.7 ms under load; the target is
5 ms. Its HTTP connection and the query service ran on different event loops, and each of those also
moved frames and layers of a megabyte.

## Change

A connection whose first request is a query now moves to a loop that carries no bulk data. The query
service and the connections of the control class run there too, so a cached answer needs one thread.
A node with one general loop has no such loop. The report's `stored_summary_latency` measures the
result, at the analysts.

| Run | Queries | Median | p99 |
|---|---|---|---|
| Before: `uneven`, `at=TIME` | | 1.0 ms | 8.7 ms |
| `soak` at 147 million packets/s | 12,862 | 1.1 ms | 7.2 ms |
| `reference` at 303 million | 1,156 | 1.1 ms | 13 ms |
| `reference` at 340 million | 1,170 | 1.2 ms | 15 ms |

The target is still missed. The runs differ in rate and in other code, so they do not show that the
change gains anything. In `soak` the p99 is the same at every level, although far fewer level-27
queries miss the node's cache. That points to the time until a thread gets a core, in the node or in
the analysts' process, but this was not measured. Copying summaries to every node would remove only
the cache misses, and was not built.
