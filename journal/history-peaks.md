# Peaks in history

## Problem

History sampled `at=TIME`. Ten minutes after a 3 s scan, `history --level 20 --from=-15m` showed a fan-out of
6,991 although a window had 162,626, and did not say that it had skipped windows. Nothing could alert on
traffic either. Whatever runs continuously counts against the CPU time per packet.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Evaluate every window on demand | Measured: 28 core-seconds for 5 minutes at 10M packets/s at level 20, so over 5 core-minutes for an hour | Kept as `peaks=windows`, with limits. It is the only one that works with filters. |
| Evaluate every window of every level continuously | Not built. Eleven passes, and the levels below 20 decode every frame again. | No |
| Reuse the stored summaries of levels 24 to 27 | Free | No. A feed of 5,000 packets/s seals level 24 once an hour, so it cannot alert. An hour is also up to 72,000 records to read. |
| Use those summaries as upper bounds, and descend to the level | Not built. The metrics are monotone, but a level-24 bound is 16 windows wide, so it prunes nothing in quiet steps. | No |
| **Evaluate every packet once, in 5 s intervals of all feeds** | Below | Chosen. One pass serves history, gauges and alerts, on slow and fast feeds alike. |

## Cost of the intervals

`up --nodes 4` and `simulate` for 20 s with no analysts, with and without the recorder, alternating, on a
machine with a load average near 17. CPU time of the nodes in ns per packet:

| Feeds | Query workers, without | With | All node threads, without | With |
|---|---|---|---|---|
| 2 of 31M packets/s | 3.37, 2.94, 3.16 | 4.22, 3.54, 3.97 | 31.2, 26.4, 25.7 | 29.4, 22.0, 26.4 |
| 64 of 0.5M packets/s | 0, 0, 0 | 14.7, 14.0, 8.8 | 40.2, 40.1, 41.3 | 64.5, 61.9, 50.9 |

At the exchange's rate per feed that is 0.75 ns, which the totals do not resolve. It was not measured at 64
such feeds on many machines, where each end of an interval also costs one call per owner.

The estimate for slow feeds was 3 ns, and wrong. An interval then has 2.5M packets per feed, and 35% of them lie in
the partial level-20 windows at its ends, which are decoded from the log. In a profile, 36% of the nodes' time was the
first touch of new pages, so a 20 s run overstates the steady cost. It is under one core for all 64 feeds.

Rounding the ends to level-20 windows would remove that part. But it shifts a slow feed by seconds to minutes, and a
peak could no longer be reproduced by a query of its `from` and `to`.

Only the first entry of each ranking is evaluated. No interval of these runs needed a full exchange.

## The index

A list of intervals would need 17,280 reads for a day. The peaks form a forest with a fan-out of 16 instead, and
each record holds the current roots. Sixteen equal roots are merged when the next record is written, so the previous record
already lists their children. A step boundary descends one path. In
`peak_index_test`, 60 steps over a day read at most 180 records.

## What failed

The first version found each feed's starting point by time after a failover. Writing the promise "every packet is in exactly
one interval" showed that this drops a frame that commits late, or whose leader's clock is behind, if the publisher fails
before the next interval. The per-feed offsets are now stored with the index.

Four concurrent evaluations per request left the workers idle on small windows. With up to 32, chosen by the cut's size,
following 2,000 level-17 windows fell from 2.5 s to 0.92 s, and `peaks=windows` over 2,860 level-20 windows after a restart
from 9.0 s to 5.2 s, at equal CPU time (one run each).
