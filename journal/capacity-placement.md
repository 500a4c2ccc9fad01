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
