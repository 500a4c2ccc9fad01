# A deterministic simulation of whole nodes

## Problem

The seeded simulations covered the log, the parts, placement, the publisher and the collector, which are state
machines without I/O. Layers and evaluation are coroutines with timers, workers and RPCs, and had none. Standbys and
hedges multiply their orderings, and three developers were rewriting that code while the simulation was written.

## Options

| Option | Outcome |
|---|---|
| Extract state machines from the tile service and the evaluator | Not built. The bugs would be in the coroutines that remain. |
| Replace `Runtime`, `WorkerPool` and the RPC classes at link time | The first plan, and announced as such. Dropped after reading them: cancellation, peer health and admission are inside the RPC client and server, so the replacements would have been a second implementation that follows every change. |
| Replace the C library's blocking calls (chosen) | About 30 functions, no seam in the product, and `Node` runs unchanged. It needed no edit when standbys, hedges and placement deltas landed. |

Threads are real, but only one runs. One that blocks passes the processor to the thread with the earliest
virtual wake-up time, and each wake-up, job and sync draws a delay. TCP sockets become Unix sockets, which deliver inside
the sending call. A crashed process's threads are never resumed, so each seed runs in a child process. etcd is 100 lines behind
the product's HTTP server.

The benchmark's oracle regenerates every packet of a cut, which is too slow for 400 answers over up to 240 million packets. The
traffic therefore repeats 24 random blocks, each occurrence with one link of its own, and the reference multiplies their counts.

## Costs and limits

A seed of 20 virtual seconds takes about 15 s of CPU time, with a flat profile. 36 nodes take about 35 s for 7 virtual seconds.

- Threads switch only where they block, so it finds no data race. It cannot be built with sanitizers.
- A crash keeps unsynced writes; the log's simulation covers their loss. There is no TLS and no retention.
- A cut has at most about 65,000 links, so nothing spills and no standby layer is dropped for memory.
- A job's virtual time does not depend on its work. Latencies show waits and timeouts, not load.

## Does it detect bugs?

Three defects were injected by hand, and run on the two seeds of CI.

| Defect | Seeds that failed | How |
|---|---|---|
| A standby stores a layer under the previous window | 2 | 500, from the product's own check of the packet total |
| A hedge counts as answered once any of its substitutes has answered | 2 | The same |
| An address that ties with the last of a ranking is no contender | 1 | The ranking differs from the reference |

## Determinism

The first check, one seed run twice, passed, and I took the simulation for deterministic. Of 16 seeds run twice, 2 differed.

1. My first guess was the real CPU time in status responses. Hiding `/proc` made every node report a problem, and did not
   help. It now has constant contents, but no divergence was ever traced to it.
2. Disabling address randomization did not help either: 9 of 48 runs of one seed took a second schedule.
3. A trace of every message's size showed evaluation responses that differed by a few bytes. Three loops over
   `absl::flat_hash_map`, whose order depends on heap addresses, decided ties among known addresses. Answers were exact either way.
   With a fixed order, 24 of 24 seeds repeated.

Faults have a generator of their own, so that a seed keeps its faults when the product changes. Adding two kinds of faults
still changed them, and I landed that with the test of calls per node failing. It has its original faults again.

## Findings

No run gave a wrong answer or lost a batch: 48 seeds with standbys and hedges, and about 140 before standbys. With one fault
at a time, the other nodes refused no query in 14 seeds. These cases were slow or costly before standbys, and were not run again:

| Case | Effect |
|---|---|
| The publisher pauses | One `at=now` took 1.53 s, of which 1 s followed the takeover |
| A link is blocked in one direction | An open window took 3.9 s |
| A feed's leader is 300 times slower | Queries took 4.1 s, although its roles moved after 2.2 s |
| Two or three of six nodes are down | One node received 2,253 `part.find_holders` calls in a second |
| 36 nodes; a zone pauses after two crashes | One node received 182 to 242 `cluster.ping` calls in a second, against the test's limit of 150. No test covers this case. |
