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

## Where the tail comes from

Scheduler traces of the six query loops covered 5 s at 250 million packets/s, on a Zen 5 with 12 cores of other load.

| Wait | Share of the loops' time | p99 |
|---|---|---|
| For a core, after a wakeup | 15% | 3.5 ms |
| In `pthread_cond_signal` of the worker pool, which waits for a preempted worker in glibc 2.36 | 2.1% | 16 ms |
| For a mutex, mostly asio's: `post` wakes the loop before it unlocks | 1.5 to 3.9% | Up to 34 ms |

The pool now uses a semaphore, and notifications from other threads go through an eventfd that is written after
unlocking. Nodes also prefetch stored summaries. The three changes were measured only together.

| Idle Zen 3, p99 in ms | Before | After |
|---|---|---|
| `reference --rate 200M`, 30 s | 6.6, 5.9, 6.3 | 5.6, 5.7, 5.0 |
| `scanner --rate 96M`, 28 s | 5.5, 5.3, 4.3 | 5.6, 5.1, 4.1 |

The gain is small, and the target is at the edge of the range. One run at 305 million on the idle Zen 5 had 4.9 ms.
Most of the rest is probably the wait for a core: on the loaded
Zen 5, an echo between two Python processes had a p99 of 3.0 ms while a cached query had 5.5.

A time slice of 0.3 ms for the loops (`sched_setattr`) was tried and dropped. Waits of over 2 ms after a wakeup
fell from 1.6 to 1.0 s in total, but those after a preemption rose from 0.2 to 0.9 s.
