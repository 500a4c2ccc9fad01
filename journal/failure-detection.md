# Failure detection and placement

Measurements are from one 32-vCPU virtual machine that other jobs loaded (load average 20 to 290),
one run each unless stated.

## Problem

Acknowledgements must resume within 1 s of a failure, but etcd's shortest lease is 2 s, and a lease
says nothing about a node that reaches etcd and no peer. Nothing may grow with the square of 400 nodes.

## Design

Each node monitors two successors and asks witnesses before it marks one down. Any node commits by
compare-and-swap, so there is no coordinator to elect first. The verdict is computed again after
reading etcd and is void if its author was marked down, which settles mutual accusations. Placements
are pushed between nodes. Watches were not built: 400 watchers had been measured to cut a key's write
rate from 2,167 to 33 per second.

`bench/scale.py`, 64 idle feeds; CPU is in percent of one core:

| Nodes | Ready, s | Placement versions | CPU per node | etcd CPU | Sockets per node | Tiles per node | Kill seen, s | Pause seen, s |
|---|---|---|---|---|---|---|---|---|
| 8 | 0.7 | 6 | 2.8 | 20 | 27 | 512 | 0.03 | 0.56 |
| 32 | 0.8 | 5 | 1.4 | 33 | 26 | 128 | 0.03 | 0.52 |
| 128 | 1.8 | 10 | 0.9 | 44 | 28 | 32 | 0.08 | 0.59 |
| 400 | 8.2 | 10 | 0.7 | 104 | 25 | 10 to 11 | 0.16 | 0.67 |

Every node served 16 heartbeats per second at every size. This table predates the fixes to startup
and probing below. After them, 400 nodes idled at 0.6 per node and 53 in etcd, and on a busier machine
a kill and a pause were seen after 0.15 and 0.58 s with 8 nodes, and 0.10 and 0.77 s with 32.

## How many witnesses

The simulation cuts off a third of 3 to 62 nodes, with 50 seeds, and expects only those to go down.

| Rule | Result |
|---|---|
| 3 of 4 random witnesses | Failed on several seeds: a minority node often draws three from its own side. |
| 7 of 8, else a majority of 64 | Passed, then failed on one seed after an unrelated change. |
| 8 of 8, else a majority of 64 | Passes 50 seeds and 1,000, but 5 of the first 25,622 mark a node of the majority down. |
| 12 of 12, else a majority of 64 (kept) | Passes those five. With 60 nodes, a sample from the minority alone is 700 times less likely, for half as many probes again. |

The larger runs became possible once the simulation stopped polling blocked heartbeats every 5 ms: a
seed takes 5 ms instead of about 200.

## Starting 400 nodes overloaded etcd

A start under load did not finish in 70 s. On 6 shared cores it was reproducible: after 49 s, one
node had joined and etcd had logged 4,885 rejected connections. Reads were hedged after a fixed 150 ms,
handshakes were abandoned after 3 s and begun again, and every join attempt read the whole placement.
Now the hedge delay follows the last read's duration, the first request may take 15 s, and joins go
through the latest writer whenever it answers a heartbeat. The same start then took 26 s with no
rejected connection. The three changes were measured only together.

## Probes caused a chain reaction

With 400 nodes, a run queue of 700 and 18% steal time, there were 619 probes per second, 177,000
sockets and three false verdicts. A silent witness became a suspect with 8 new witnesses, and each new
connection waited for a busy data loop. Now handshakes use the control loop, a node reuses its
witnesses, nodes other than the predecessors ask only those two, and a silent witness is suspected
only after a full timeout. Two later runs with run queues up to 630 had under one probe per second and
no false verdict, but their steal time was at most 7%, so they were easier.

The first version of that fix broke the partition simulation on three seeds: the majority no longer
found a long run of adjacent minority nodes before those nodes' own 2 s fallback. Large clusters now
wait 4 s, and a node escalates when the predecessors do not answer.

## Under load

`reference` at 30 million packets/s for 15 s, with 64 feeds, 300 analysts and 192 MiB per node. No run
met the timing conditions on the loaded machine. Each had 30 answers checked, all exact.

| Nodes | ns per packet | Largest resident size, MiB | Note |
|---|---|---|---|
| 8 | 333 | 244 | Above the memory limit |
| 32 | 265 | 121 | Query p99 of 1.0 to 1.5 s |
| 400 | 2,354 | 134 | Ingest fell to 16 million packets/s and half of the queries were refused |

At 400 nodes, two of seven runs kept up with the traffic. Besides competition for the machine,
the cause is partly quadratic: any node could coordinate a cut of up to 2^26 packets and then called 64 leaders
or all owners, with no cluster-wide limit. Restricting such cuts to 16 coordinators, in one pair of
runs, cut scan calls from 4,882 to 1,791 per second, the mean evaluation from 215 to 133 ms and
connections from 79,000 to 70,000. Most remaining connections grow with nodes times feeds.

## Silent failures at peak

A pause or partition at 800 million packets/s on 30 machines left queries waiting for 14 to 29 s. The
first guess was a call stuck on the silent node. Much of it was the benchmark's analysts, which waited up
to 30 s on their connections to that node. A client now checks `/healthz` on a second connection when a
request is slow, and moves on if that is silent too.

Then a node was paused for 10 s at 1.6 billion packets/s on 32 machines, once per row:

| Changes before the run | Slowest rebuild | Slowest query | Slowest seal to answer | Refused |
|---|---|---|---|---|
| Tiles go to the 10 lowest ids, and are copied back | 4.5 s, and 4.0 s on the return | 15 s | 10.5 s | 86 |
| They go to the 10 least busy nodes and [return without copying](capacity-placement.md); scans retry through a takeover; more admission slots | 2.9 s | 3.7 s | 4.3 s | 16 |

In the first run the receivers included the slowest machines, which had too little spare time to drain
the backlog of evaluations. The 16 refusals of the second came from a connection that was opened just
after the node was marked down, and waited for its 3 s timeout. Connections to a down node are now closed
again after 0.1 and 0.5 s. That race was inferred from the error's time, not reproduced.

A shorter `failure_timeout` was rejected. At 80% CPU, 5 of 8,797 heartbeats took 250 to 500 ms.
Deployments now give etcd an election timeout of 300 ms instead of 1 s, because no role moves while
etcd's leader is on the failed machine; its effect was not measured.

## Weights

[capacity-placement.md](capacity-placement.md) replaced this design. A node with `weight = 0` times a sort on all its processors. Eight runs of one thread on the loaded
machine gave 37 to 59 by wall time, and 73 to 82 by CPU time (with another scale). CPU time is kept,
because noise in the weights unbalances equal machines; it does not see a cgroup quota. Adjusting
weights from live utilization was not built: each move makes a node rebuild tiles from the log.

## The first acknowledgement after a failure

Gaps were 1.1 to 1.4 s on 32 machines, and detection was the first suspect. It takes 0.6 s, and cannot be
much shorter while pauses of 470 ms are tolerated. A second wrong guess was the slowest machine's own
feeds, whose gaps were only 0.8 s. Log lines at each step then divided the rest. Each column has the six
feeds of three paused nodes, in one run at 1.6 billion packets/s on its own set of unselected machines.

| Seconds | With changes 1 and 2 | With all four |
|---|---|---|
| Until the node is marked down | 0.60 to 0.77 | 0.60 to 0.62 |
| Takeover | 0.12 to 0.68 | 0.10 to 0.15 |
| Gap in acknowledgements | 1.06 to 1.90 | 0.79 to 0.94 |

1. A collector that had just found the new leader looked it up again, possibly on the failed node, which
   costs a timeout of 250 ms.
2. The first resent frame is often a duplicate. The read that compares it shared a connection and the
   disk threads with the tile rebuild; it now goes first.
3. The rebuild began 20 ms after the verdict and saturated networks and disks during the takeover. Its
   scans now wait 300 ms.
4. Eight frames were resent at once over new connections. The oldest now goes alone.

Before these, one pause at 2 billion gave 1.18 and 1.90 s, so the first two showed no gain by themselves.

Calls to a down node are now refused, instead of closing its connections again after 0.1 and 0.5 s.
Replica requests are still attempted, because a takeover or a read may need a node that is reachable but
marked down. The second successor gets every heartbeat again: the lower rate had saved nothing measurable.
