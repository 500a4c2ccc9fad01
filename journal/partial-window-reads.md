# Partial windows are decoded in a few jobs

## Problem

With 64 feeds, the event loops took three quarters as much CPU time as the workers, with a flat profile of coroutine frames, locks and allocations. A window below level 20 was a step per feed and owner:
a pin, two semaphores, a reservation, a read with its own timer, and up to four changes of thread. On machines that wait for their hosts, each change took 1 to 3 ms.

## Change

A load now decodes all such windows whose parts are in the cache in one job per 2^19 packets. The rest take the earlier path.

`reference --nodes 8 --feeds 64 --rate 100M --duration 15s`, alternating, with the oracle, on 16 cores of a busy machine:

| | Before | After |
|---|---|---|
| Nodes, ns per packet | 68.4, 67.7 | 68.0, 68.2 |
| Of that, user time | 51.6, 50.1 | 46.0, 46.6 |
| p99 of newest merged windows, ms | 266, 346 | 97, 88 |
| p99 of open windows, ms | 761, 740 | 396, 444 |

System time rose by as much as user time fell, and I did not find why. So this is kept for its latency, on two pairs of runs, and is no gain in CPU time.
