# Drill-down

Layers are sorted by source, so finding a column means reading every link of the cut. Filtered queries
could give a drill-down with no new code, but that is two evaluations for the totals and two per feed.

One scan per node gives both directions and all feeds instead. Totals add up over tiles, and each link
of a single address has its own peer, so its top links are its top peers. A prefix's links can share
peers. Up to 2^17 of them are sent to the coordinator; above that, the general evaluator runs.

Level 27 on 6 nodes of one shared 32-core machine, three uncached runs each:

| Cut | Address | Links | Evaluations | Seconds | CPU s |
|---|---|---|---|---|---|
| 16 `backbone` feeds, load average 34 | Top fan-out | 248,000 | 0 | 0.04 to 0.05 | 0.6 |
| | Its /24 | 248,000 | 1 | 0.12 to 0.14 | 1.4 |
| | Top fan-in | 4.0 million | 0 | 0.05 to 0.06 | 0.8 |
| | Its /8 | 8.8 million | 2 | 0.24 to 0.26 | 3.4 |
| 1 `scan` feed, 512 MiB nodes, load average 320 | The scanner | 53.7 million | 0 | 0.32 to 0.37 | 1.6 |
| | Its /24 | 53.7 million | 1 | 1.6 to 2.2 | 8.4 |
| | Another /8 | 840,000 | 2 | 1.4 to 1.6 | 4.5 |

One evaluation costs more than the whole scan, which justifies the separate code. The last two rows miss
the 1 s target on that overloaded machine, and were not repeated on a quiet one. The evaluator reads the
whole cut in each pass even for a source filter; skipping those key ranges is the next thing to try.
