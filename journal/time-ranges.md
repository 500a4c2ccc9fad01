# Time ranges, following, and a level's first window

## Time ranges

With feeds of 5,000 to 700,000 packets/s, no level answers "the last five minutes": one answer mixed a 2 s window with
one of 3.5 minutes.

| Source of the boundaries | Verdict |
|---|---|
| The publisher's frontiers | No. They have only multiples of 2^17, which is 26 s of a slow feed, and lag by up to 5 s. The open prefixes are recorded only on demand. |
| **A search of each feed's log by record time** | Chosen. It is exact to the frame and needs no new state. It costs up to four record reads per feed, and none for an end at the tail. |

The search may be answered by a replaced leader, so the following record is read too, and must not precede the time.

`state` is `sealed` only if every feed has a later frame. A margin such as "10 s ago" would look better with idle feeds,
but a stalled disk or a slow clock can add a frame to any time after a feed's tail.

The evaluator needed no change. One check in the tile owner limited a feed's range to 2^27 packets, and the archive export
cut members at unreadable offsets when a range began inside a window. Layers hold at most 2^25 packets, and all sums above
them were already 64-bit: one link of 4,563,415,097 packets in one feed came back exactly from query, drill-down, heat map
and five export formats.

Three billion packets took 0.54 to 0.63 s and 4.1 to 4.8 core-seconds from layers in memory. A second run took 0.75 to 1.4 s
while other work raised the 32-core machine's load average from 17 to between 50 and 137. With 2 GiB they took 5.3 s and
spilled 2.1 GB, and the node stayed below its limit. The packet limit follows the memory for that reason. Summing in slices
of time would lift it, but unique links cannot be added across slices.

## Following

| Transport | Verdict |
|---|---|
| Server-sent events | Not built. Resuming needs a cursor anyway, and a stream needs its own flow control, admission and failover. |
| **A long poll with a cursor of next indexes** | Chosen. Any node continues it, the server keeps nothing, and the clients' retries apply unchanged. |

A node's followers share one waiting call to the publisher. The first request returns a cursor at once: if it waited, a retry
would start later and leave a gap.

## A level's first window

`at=now` waited up to 3.3 s, or got 503. Such a query has no earlier window to return, and must not say 404, so it waited for
the paced frontier. The publisher skipped the pacing only when the highest level of *all* feeds changed, and even then
waited for the evaluation.

Answering from the tails was rejected: the next frontier could lack a feed that the answer had, which moves `at=now`
backward. Publishing every feed's first windows at once would add unevaluated frontiers to each start of a cluster. So the
blocked query tells the publisher, which then publishes without pacing or evaluation. A round that ends afterward still
stores its summaries.

Twenty first answers, 8 feeds with rates spread 100:1, one run each:

| | Median | Slowest |
|---|---|---|
| 0.1.0 | 92 ms | 1,558 ms |
| Now | 12 ms | 95 ms |
