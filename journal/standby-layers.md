# Standby layers and the layer catalog

## Problem

Each layer had one copy, in memory. At 2 billion packets/s one killed node made queries take 3.8 s, and a rolling restart 13 s,
because its tiles were rebuilt for two level-27 windows from eight times their bytes ([tile-rebuild](tile-rebuild.md), [late-nodes](late-nodes.md)).
Four components each guessed where a moved layer was: the placement history, the move list, the scan demand and the handoff.

All runs below shared one virtual machine with seven other developers. "Old" is the product before this work. They are short, ran
without the oracle, and use few fast feeds so that levels 25 and 27 seal. Repeats differ by about 7% in CPU time and by a factor of two in the
slowest query, so single runs show only large differences. Nothing was run on several machines.

## Which node is the standby

| Option | Outcome |
|---|---|
| Derived by rendezvous hashing, no bytes in the placement | Rejected on paper. Per tile, it breaks a promoted owner's tiles into hundreds of runs, which every manifest lists. Per slot, ten slots on five nodes are uneven. A joining node would replace standbys that hold layers. |
| **Stored, as runs** | About 3 bytes per (owner, standby) pair. Exact parts, and a change touches only the tiles of the changed node. After a move, the former owner becomes the standby, so a restart restores the original assignment. |

While a node is down, shares may be inexact by 10%. With zones or over 16 nodes, exact shares would start a planned move right after each promotion.

## Push, with a pull behind it

Pulling alone would be one mechanism, but each of ten standbys would make the owner unpack and filter the whole layer: about 2 ns per packet by estimate, against
0.3 for one split. So the owner pushes without any retry, and the standby fetches what is overdue. That fetch also serves new standbys, planned
moves and restarts. Standby layers share the owner's `LayerStore`, so a promotion only changes the owned tiles. A second store would have
had its own limit, but a small scanned layer in one store would hide a large layer of the other.

Slow feeds are pushed by age from a cursor, so that each range travels once. My first version left such layers unmerged. By calculation, a slow feed's standby would then hold 256 plain
level-20 layers at 3.5 times the owner's bytes, so standbys now run the cascade. A level-25 push needs no merge.

## Level 25, level 22 or two owners

`standby_level` selects each: 25, 22, or 20, at which the standby merges everything as a second owner. That second owner gets its windows from the first,
not from the collectors, so it is an approximation: it has the merges and the memory of a live owner, but no parts.

Without faults, in ns and in loopback bytes per packet:

| | No standbys | **25** | 22 | 20 |
|---|---|---|---|---|
| `reference`, 6 nodes on 2 cores, 12M/s, three seeds in turn | 98, 92, 85 | 96, 103, 96 | 93, 98, 94 | 119, 107, 110 |
| Bytes | 1.62 | 1.91 | 2.17 | 2.45 |
| `reference`, 6 nodes on 8 cores, 48M/s, one seed | 69 | 76 | 82 | 83 |
| Bytes; layers in GB | 1.53; 2.0 | 1.83; 2.4 | 2.07; 2.8 | 2.41; 3.2 |
| `scanner`, 8 feeds, 24M/s, one seed | 188 | 188 | 198 | 210 |
| Bytes; layers in GB | 5.9; 3.0 | 7.5; 4.0 | 7.6; 4.2 | 8.4; 4.8 |

Level 25 costs 7% and 10% in these runs, and 4% in a profiled pair on 12 nodes, where a third of the increase was the first touch of the further memory. Pushes are 0.33 to 0.39 bytes per `backbone` packet.
The 8-core runs predate the merges on standbys, which favours level 22.

One of 12 nodes killed just before level 27 seals, and restarted 7 s later; 44M/s on 8 cores, one run each:

| | Old | **25** | 22 | 20 |
|---|---|---|---|---|
| Slowest query after the kill; after the restart, s | 1.52; 0.33 | 0.73; 0.58 | 0.63; 0.46 | 3.96; 1.57 |
| Packets scanned, millions | 207 | 89 | 28 | 54 |
| Part reads, bytes per packet | 0.36 | 0.18 | 0.08 | 0.13 |

The level-20 run is unfair: each small old window made the owner ask all its standbys, 30,000 calls in all. Queries now ask standbys only for level 25, and the run was not repeated.
With a scan feed on 2 cores, every variant was saturated before the kill. The slowest queries were 20 s without standbys, 11 s at level 25, 12 s at 22 and 38 s at 20, which says little. Flat layers are pushed at level 22 anyway.

Level 25 is the default, as the only one well within both 10% and 0.6 bytes. Level 22 is a real alternative: it scans a third as much after a failure, because it also serves
the earlier windows of levels 22 to 24, and it needs 0.55 more bytes per packet and twice the further memory.

## Deleting the previous-owner routing was a mistake

The plan was that the current owners evaluate every cut, and fetch what they lack. That is "Keep standby layers, and fetch layers through one catalog" (0ddf7292).
After a move, every query about earlier windows then made the donors filter their layers and the receivers fetch or scan them.
"Evaluate a cut on the nodes that the catalog names as its holders" (30854db6) restores the routing as one function of the catalog.

| Slowest query, s | Old | Current owners | **Catalog's holders** |
|---|---|---|---|
| Growing from 6 to 12 nodes | 0.60, 0.53 | 1.70, 3.95 | 0.64 |
| Shrinking again | 2.4 and 3.9, with refusals | 2.15, 0.67 | 2.12 |
| A killed node returns | 0.98, 0.34, 0.33 | 2.07, 1.44, 4.44, 0.69 | 0.58 |

The last column includes tail scans in steps of level 22, which cuts of all higher levels share; the two were not separated on 8 cores. Shrinking still misses 1 s. It coincides with
the repair of half of all parts (9,000 repairs, 0.5 bytes per packet of reads), which I did not profile.

## Near saturation

The runs above left the processors about 60% busy. At 70% or more, a kill made the cluster collapse: on a separate machine, `failover` at 240M/s had queries of 36 s and never recovered. I reproduced it with 6 nodes
on 8 cores. The sign was `tile_scanned_packets_total`: up to ten times the lost node's share of everything ingested. I had made scans hedged calls, so that a paused scanner blocks nobody. But a saturated node is often
*suspected*, and each standby then chose another scanner, which reconstructed the same parts for a tenth of the tiles. The budget counts such a hedge like any call, although it repeats the work of ten. A hedged shard is similar: it makes a standby
reconstruct what a merely busy owner holds.

Three changes, of which only the first two were also run without the third (one run: 294 to 113 million packets scanned, and no faster):

1. A scan leaves its scanner only once that has failed, which costs up to 0.4 s more when a scanner is paused.
2. A standby whose queries wait 50 ms for a processor delays a hedged shard, for up to 5 s, until the owner answers or fails. If only the owner is slow, the standby is not busy and starts at once.
3. Such a standby also postpones its catch-up.

| One of 6 nodes killed; alternating, equal seeds | Before | After |
|---|---|---|
| 8 cores, 8 feeds, 104M/s, about 85% busy: slowest query, s | 3.5, 11.5 | 3.0, 2.1 |
| Slowest query before the kill, s | 2.4, 1.5 | 1.2, 1.1 |
| Packets scanned, millions | 918, 1,344 | 509, 566 |
| 2 cores, 2 feeds, 20M/s, about 90% busy: slowest query, s | 19.3, 9.9, 14.1 | 2.3, 12.6, 8.3 |
| Packets scanned, millions | 460, 195, 483 | 45, 99, 167 |

At 72M/s on 8 cores, half busy, the slowest query after a kill took 0.3 s even before these changes.

What remains is mostly inherent in level 25: queries about earlier windows below that level reconstruct nearly all of the lost node's recent history, about 400 million packets in the 8-core runs. The profile is otherwise
flat: evaluation of more layers, filtering, and the first touch of new memory, together 10 to 20% more CPU time for several seconds. A cluster without that reserve builds a queue of late queries. At 90%, two runs built it before the kill.

Running the rebuild at query priority from its start did not help: it took 5 to 12 s instead of under 1 s, in one run that was already saturated. My guess is that it then queues with the newest cuts, which have the same principal. I reverted it before committing.

## Rollbacks

Owners never invalidated their layers: the operator restarted all nodes. With standbys, stale layers would survive a rolling restart. Deliveries now carry the epoch of the log's last truncation as a
generation, and so does every transferred layer. A node that is unreachable during the announcement and has no tiles afterward misses it, and cached results are separate, so the restart stays in the procedure.

## Eviction

With 1,024 feeds, every insertion over the limit listed and sorted all layers, in vain while they were pinned. The sorted list is now kept, and a new one must be earned: 64 visits per insertion and 256 per eviction.
An index ordered by value would avoid the pass altogether, but values change with time, and layers become evictable without being touched. The scan and tail caches now grow in proportion to the feeds above 64.
A unit test bounds the visits; the 1,024-feed stress run was not repeated. Choosing a layer to spill still visits all layers.

## Final runs

One run each, 6 nodes and 4 feeds on 8 cores, with all of the above. Neither is valid.

| Scenario | Result |
|---|---|
| `failover`, 64M/s, 48 s, with the oracle | All 55 checked answers were exact, through level 27. Slowest queries: 2.8 s before any fault, **8.5 s with 5 refusals after the kill**, 1.2 s after the restart, 1.6 s during the publisher's pause. Longest acknowledgement gap: 0.53 s. |
| `rolling-restart`, 50M/s, 60 s | Six restarts in 13 s; slowest query 0.86 s. 20 requests were refused; the first ones by nodes that were starting. |

During the `failover` run, other work kept all 32 processors of the machine busy, although the run itself averaged 4.3 of its 8. It scanned 603 million packets, where the killed node's whole history had 88 million.
My guess is the 215 hedged shards: contention made peers look silent, and each hedge made standbys reconstruct a live owner's tail. The budget charges a hedge one token whatever it reconstructs.
Charging the packets that it scans is the next thing to try. Not measured either: `slow-node` with deferred hedges, zone losses after the scan fix, and the promise check on 256 MiB nodes.
