# Horizons in seconds

## Problem

A design review projected the publisher to 156 million packets/s per feed. Level 24 then seals every 107 ms, but each level had one evaluation at a time. A window was
skipped 2^28 packets behind, or after 1.7 s, and the layers of the newest windows were protected for as long, while `at=now` may lag by 5 s.

## Summaries

| Option | Outcome |
|---|---|
| A fixed number of concurrent evaluations per level | Not built: an overloaded cluster always has a backlog of windows, and would get that many more evaluations. |
| **One, plus one for each window that sealed in the last second** | Kept. Slow feeds behave as before. In the simulation, at 156 million packets/s and 800 ms per evaluation, every window is stored. |
| Skip a window that sealed over 10 s ago | Not built: a new publisher does not know when windows sealed, and would read old ones from the log just after a failover. |
| **Skip it once a feed has been 2^28 packets ahead for 5 s** | Kept. A new publisher starts from the published offsets. |

## Layers

Making the last 5 s *required* was not built. At 31 million packets/s per feed it would add about 80% to the bytes that a node spills, copies to standbys and rebuilds. Those layers are
instead evicted last, and are exempt from the trimming of old windows.

None of this was measured on a cluster at that rate.
