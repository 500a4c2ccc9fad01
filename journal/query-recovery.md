# Recovering from a stall

All figures are from a 32-core machine that five other engineers used, with a load average of 15 to 385. Equal runs
differed by a factor of two or more, so most comparisons here are weak.

## Problem

At 2 billion packets/s, a stall of seconds left queries queued for 15 to 30 s ([data-path.md](data-path.md)). Four nodes
on four cores at about 85% load reproduce it when one node runs for a tenth of the time during 8 s: queries stayed late
for 20 to 25 s. At 55% load they recovered at once.

The code had five ways to keep useless work:

| Fault | Fix |
|---|---|
| A newest cut of all feeds had no deadline and no cancellation, and waited for a slot in arrival order. | It is cancelled with its waiters, and takes no slot. |
| The publisher's rounds could not be cancelled. After two slow ones, it evaluated no new frontier. | A round cancels all but its predecessor. The limit of two is deleted. |
| An evaluation outlived its 503 by up to 70 s. After its RPC timed out, nothing could cancel it. | It waits 5 s for a retry, and a timeout cancels the call. |
| A cut that failed at two coordinators was evaluated by every node that asked for it. | Only a small ad hoc cut is. |
| Archiving and peaks shared one queue with rebuilds, and an overtaken window was still finished. | They have their own principal, and such a window is cancelled. |

## A query whose cut is superseded

| Option | Outcome |
|---|---|
| Cancel it and ask for the new cut | Built first. During a stall every cut is superseded before it is finished: large newest cuts took 4 to 8 s against 1 to 3 s, in a run that was also more loaded. |
| **Ask for the new cut too, take the first answer, and cancel a superseded cut after 5 s** | Chosen. An older answer would be refused anyway. |

## What the fixes above did not do

I expected stale cuts to be the backlog. Locally they were not: a few seconds after the stall the newest cuts took no
time again, but 230 of the 300 connections were waiting for ad hoc cuts, and so could not ask for anything else. At nearly
100% load that backlog cannot drain without refusals. Meanwhile the packets scanned from the log rose fifteenfold, while
the packets evaluated stayed the same: concurrent evaluations evict each other's layers.

So a semaphore now sheds: after one request has reached its limit, others wait only briefly, until the queue is empty. With
0.25 s, an overloaded cluster's outstanding queries fell from 299 to 132, against 300 to 245 without the changes. But 100
costly loops never let a small node's queue empty, and light analysts were refused too. The limit is now 1 s, beyond which a
query misses its target anyway.

Old and new code at the same time, 42 million packets/s, on two sets of four cores of which one was busier:

| Cores | Code | Queries later than 1 s, of 12,000 | Refused | Last late query, s (the stall ends at about 19) |
|---|---|---|---|---|
| Quieter | Old | 2,145 | 32 | 21 |
| | New | 1,833, 1,906 | 3, 35 | 20, 39 |
| Busier | Old | 4,284, 7,689 | 115, 837 | 36, 40 |
| | New | 3,693 | 180 | 27 |

The new code also had other changes of that hour. Nine earlier runs, one after the other, followed the machine's load and not the code.

## Tried without a gain

While a feed catches up, query jobs that need no CPU time waited 150 to 240 ms behind merges.

| Change | Newest merged p99, ms | Single feed p99, ms |
|---|---|---|
| None; 8 feeds with a scan, three runs | 34, 27, 87 | 191, 223, 209 |
| A principal per newest cut, instead of the shared one | 20, 35, 20 | 162, 311, 196 |
| That, and seven times the query class's weight | 64, 23, 46 | 272, 255, 253 |

The larger weight raised the tile lag from 30-107 ms to 72-213 ms. Neither change helped the catching-up case, and neither
was kept.

## Five times the sustainable load

Three nodes on one core carry nearly 10 million packets/s with 300 analysts. Offered 50 million, they acknowledged all of
it, and sealed windows answered after 21 to 28 s. On two cores, 149 of 150 million were acknowledged. Ingest is cheap
without evaluation, most of it runs on the I/O threads, and merges that fall behind exert no backpressure. With fourteen
times the query weight, 44 million were acknowledged, merges lagged by seconds, and windows took 13 to 29 s.

Only withholding credit while reads lag would keep them fresh. I did not build it: one slow node, or costly analysts, would
then overflow the collectors and lose packets, whereas a late answer loses nothing.

## A five-minute range

The first query's 1.25 s did not reproduce: it took 0.38 s, and 2.2 core-seconds like the later ones. Two cases remain slow.
During a restart's rebuild it took 3.7 s, and half of its 24 core-seconds were system time. With 2 GiB it took 2.3 s, because
the range's 2.7 GB of layers do not fit. Warming more than the required windows after a restart would help only feeds so fast
that those windows are short, and would add reads at the worst time; it was not built.
