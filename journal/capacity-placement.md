# Moving tiles off slow machines

## Problem

A large query waits for its slowest shard, and machines with other tenants differ by a factor of two.
The weight measured at startup did not predict that ([scale-out.md](scale-out.md)), and every moved
tile was rebuilt from the log, so weights could not change at run time.

Unless stated, runs are single, on 32 virtual machines of 8 cores with 64 feeds.

## How to move a tile

| Option | Outcome |
|---|---|
| Move, then rebuild from the log | Seconds of waiting for every query. Kept only for failures. |
| Switch at a window boundary | Not built. Equal links of all feeds must meet on one node, and feeds reach a boundary at different times, or never. |
| Copy the required layers from the owner, then switch (commit `deeecc8`) | Fine on one machine: a returning node copied a sixth of the tiles in 2.6 s. At 2 billion packets/s it collapsed the cluster. Copying 223 tiles took 16 s, catching up took 5 to 11 s more, and answers fell from 280 to 50 per second. |
| Deliver to both nodes until the windows turn over, and copy only what lasts (kept) | At the same rate, 39 tiles moved after 9.3 s. The slowest query of each second was 0.37 to 0.61 s from 4 s before the move to 4 s after it, and 0.28 to 0.82 s in the 8 s before that. |
| Deliver both whole tile sets to every affected node | Not built: it doubles the deliveries and merges of the donors. |

Copying failed for three reasons. The donors are by definition the slowest nodes, and each filtered all
its layers once per receiver. A level-27 window lasts 4.3 s at that rate, so copies were obsolete on
arrival. And the copying raised the donors' utilization, so the controller cut them again, from 69% to
32%. Tests on one machine showed none of this.

The kept design came with two other changes, which were not measured separately. Cuts that ended before
a move go to the previous owners, so the 20 s of history that analysts read never moves. Layers of level
25 are rewritten for the new tiles only if they outlive that period; before, every affected node
rewrote all its layers 2 s after a move.

## What to measure

| Signal | Verdict |
|---|---|
| Sorting speed at startup | Removed: it varied by 35% between equal machines. |
| Workers' CPU time | Not built: it omits the wait for a processor, which is how collectors and other tenants slow a node. |
| Shard latency | Not built: it needs queries, and includes waits for other nodes. |
| Wall-clock time for which workers have jobs (kept) | It selected the machines that the hosts' own statistics showed as slow. It does not see a slow network. |

On one machine at 160 million packets/s, with the copying design, a node of six workers was confined to
one core (`bench/disturb.py --event confine`). Its percentage fell to 50, 25 and 15. The slowest query
peaked at 12.9 s and was under 1 s again 27 s after the confinement.

Tiles are not always the load. In an overloaded 120 s run at 2 billion, two machines stayed the busiest
with 60% and 70% of their tiles and were cut again. That run collapsed after 80 s; whether the moves
contributed is unknown.

## Stability

- A feed that was only held back lost its weight and got it back 6 s later. Weights now fall only over
  the long window.
- A scan's leader looks slow because of the scan. Moving the scan would move that verdict with it, so a
  node's heaviest feed never moves.
- With 400 simulated nodes, a raise that was too small to move a tile was applied again and again, and
  then overshot from 10 to 16 tiles. A raise now starts from the tiles that the node holds.
- On 400 overloaded machines, one step moved 744 tiles. In simulation, such clusters also kept moving a
  few tiles, because a node has only ten. The tolerance now grows with the cluster, a step relieves at
  most four nodes, and no node rises above 100%. That was not rerun on 400 machines.
- On one starved core, the promise check saw tiles move every 10 to 15 s during rebuilds. Samples are
  now discarded while a node rebuilds.

`LoadControllerRandomTest` drives the controller and the assignment through random speeds, rates and
failures, on 3 to 400 nodes.

## Why one slow machine collapsed the cluster

Eight local nodes ran at 80 million packets/s, and one was confined to a core that a busy loop shared.
Queries took up to 20 s, and over 1 s for 31 s. The logs and the code showed these causes; the collapse
on 32 machines itself was not traced again.

| Cause | Change |
|---|---|
| The controller took no sample during a planned move, a rebuild, or while a node's answer was late. A saturated node prolongs all three: its own rebuild took 11.9 s, and the second cut came 38 s after the first. | Saturation is checked in every sample, and a late answer counts as saturated. An overloaded node's rebuild postpones no move. |
| Utilization stops at 1, so a cut was too small. | A saturated node goes to 15% at once. |
| Only tiles followed the capacity. The node kept its preferred feeds, its share of coordinators and reducers, and was the first choice for scans of the segments that it had led. Other owners' rebuilds took 9 s. | All of these leave an overloaded node. |
| The network was invisible. | Delivery times count as utilization. On 32 machines at 2 billion packets/s, they gave 0.06 to 0.39 against 0.2 to 0.5 for most workers. |

Eight machines of 8 cores and two of 4 then ran with equal weights and 19 feeds, for 50 s after 40 s of
warm-up. Each cell is one run's worst query p99.

| Million/s | Traffic | Without balancing | With it |
|---|---|---|---|
| 560 | One scan | 23 s, and 513 refusals | 1.46 s |
| 480 | One scan | 1.88 s | 1.37 s |
| 700 | No scan | 3.05 s | 0.56 s; valid |

With the scan, the misses were single-feed and subset queries, led by level 27. One feed in 19 makes the
scan's large windows over 1% of that class. Reducers had equal shares in these runs; they now follow the
shards' links, which was not measured by itself. In the last run, a 4-core machine was raised to 88%
within 90 s, partly from short windows, in which previous owners still evaluate older cuts. An overloaded
node is now raised only from the long window.

On 32 machines at 2 billion, a real-time process took 45% of every core of one machine for a whole run
of 55 s. The node was cut to 67% without becoming overloaded, no query was refused, and the worst p99
was 1.02 s. In that run and another, the controller also moved tiles off nodes that were about 33% busy
against a mean of 26%. The slowest query of a second rose to 1.4 s around those moves, so the threshold
went from 20% to 35%.

A scan's dedicated leader answered 8.6 GB of log reads in a run with three rebuilds, because readers
asked a segment's leader first. It sent up to 476 MB/s instead of 250, and its feed fell 4.2 s behind.
Dedicated nodes are now read last.

## Restoring the strict tests

Tile balance had been loosened to 10%, so that a move affects ten nodes. It is exact again, except
while a node of a large cluster is down. A planned move now involves every owner.

The controller's simulation again requires every node below 1.3 times the mean, and at most 3 moves in
200 quiet samples, at every size. It also keeps the later check that no node is both cut and raised.

| Controller | Result |
|---|---|
| A second, lower limit for nodes that a move can correct too | Oscillated at 400 nodes: scaling the highest percentage back to 100 pushed others over the limit. |
| No scaling above 80%, targets in whole tiles, raises in the same move | 13 of 5,000 seeds failed. |
| A leader's feeds count as fixed load; a raise may double | One of those 13 moved tiles 31 times: a fast feed overloaded one leader after another. |
| A new leader first loses tiles | 2 of 5,000. In the one examined, a feed moved to a busy node, which was cut and passed it on. |
| Busy nodes take no feed; overloaded ones are raised more slowly | At least 5 of 5,000: recovery from one tile took four moves, and a cut node also lost a feed and was raised again. |
| A raise may add 8 tiles; a change counts the feeds that it moves | All 5,000 pass, and so do 5,000 new seeds. |
