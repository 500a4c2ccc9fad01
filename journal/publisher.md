# The publisher and its frontiers

## Problem

`now`, `latest` and `open` must never move backward on any node, and two thirds of all queries ask for
them. Resolved from the feeds' tails, nearly every such query at a low level, and every `open` query,
would be a new cut. One set of all eleven levels over 16 feeds has about 290 million links.

## Decisions

**Frontiers and summaries are records of one replicated log.** That gives fencing, three copies,
takeover and `at=TIME` from one mechanism. All fields are monotone, so a binary search finds an old
summary without an index.

**A record's time is set ahead by twice the recent commit latency.** Stamped at its append, a record
would make `at=T` differ from what `at=now` returned at T while it was committing. Holding queries
during each commit fixes that, but adds a disk sync to their latency. With the time set ahead, the
simulation blocks no query at commit latencies of 75 to 150 ms.

**Feed changes take two records.** `index=K` is answered from the tails, ahead of the frontier. So the
offset at which a feed joins or leaves `all` must come from tails read after every node can see that a
change is pending. The simulation found a bug here at seed 95: a retired feed was published below its
final offset, and after a takeover that lower offset became a new feed's join offset, which changed an
earlier answer. After the fix, 10,000 seeds pass.

**Pacing is a token bucket on evaluation time, capped by lag.** Time from acknowledgement to `at=now`,
one feed sealing level-17 windows on three nodes, 32 seals, one run each on an oversubscribed machine:

| Charge per round | Median | Maximum |
|---|---|---|
| Wall time | 307 ms | 929 ms |
| Wall time, but at most 5 ns per packet of the new cuts (chosen) | 58 ms | 94 ms |

**The newest merged cuts go first in admission control.** In an overloaded `reference` run they queued
behind ad hoc cuts and got 429, although most analysts were waiting for them.

**The publisher evaluates at query priority unless queries are queued.** At a higher priority, a
level-27 seal puts 255 million links ahead of every query. The gain is not measured: in the one pair of
runs at 150 million packets/s, other work saturated the machine, and the medians were 22 s and 23 s.

**Small ad hoc cuts rank only 10 addresses if no more are requested.** Always ranking 100 lets all
queries share a result, but these cuts are rarely requested twice. CPU in `evaluate_benchmark`, two
runs:

| Case | Top 100 | Top 10 |
|---|---|---|
| `backbone_1x20` | 3.2, 3.6 ms | 1.7, 2.3 ms |
| `backbone_1x23` | 4.1, 4.3 ms | 2.1, 2.3 ms |
| `backbone_16x20` | 7.2, 8.5 ms | 5.7, 6.9 ms |

## Where the evaluated links come from

`reference` at 120 million packets/s for 40 s, summing `unique_links` over all evaluations: 5,684
million, or 1.18 per packet.

| Cuts | Million links | Can the publisher avoid them? |
|---|---|---|
| `index=K` of all feeds, on demand | 1,315 | No |
| Stored windows, levels 24 to 27 | 1,127 | No: at 2.7 queries per second and level, analysts ask for nearly all |
| One feed | 941 | No |
| 2 to 8 feeds | 790 | No |
| `at=now`, where it differs from `index=latest` | 649 | See below |
| `index=open` | 432 | No: its lag already reaches 8.7 of 10 s |
| `index=latest`, levels 17 to 23 | 430 | No: its lag already reaches 3.9 of 5 s |

Not built: holding every feed back to the slowest one when they are within a frame of each other, so
that `now` equals `latest`. It would save at most 11% of the links here, less at higher rates, and
nothing once the feeds' rates differ, as real ones do.
