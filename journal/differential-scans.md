# Updating scans, and remembering contenders

## Problem

Evaluation was the largest cost per packet. A trace of every evaluation on a shared Zen 5 gave these unique links, in millions per second:

| Cuts | `reference --rate 240M` | `scanner --rate 80M` |
|---|---|---|
| `index=open` of all feeds | 170 | 387 |
| `index=K` and `latest` of all feeds | 119 | 179 |
| One feed | 39 | 98 |
| Feed subsets | 29 | 59 |
| Peaks | 15 | 22 |
| `at=now`, where it differs | 8 | 1 |

Both runs were overloaded, which made open queries share more. Levels 25 to 27 had 88% of the open links. The profile was flat, and
[two](evaluation-cost.md) [entries](packed-layers.md) had already tuned its kernels.

## What was built

**A disclosure follows the evaluation, and is skipped if the last one includes the window.** A merged level-27 window seals together with
those of levels 24 to 26, and each of the four answers used to move the open cut.

**A shard updates an earlier scan.** It keeps the sketches of its recent scans with the list of their layers. For a new list it counts
the added and the removed layers, and searches the retained ones for those links with a Bloom filter per key range. Each changed link then has its exact old and new count.

The state is keyed by the identity of immutable layers. It knows no cut, tile set, epoch or log version, so a move, a hedge or a rollback
only yields other layers. The same mechanism serves open cuts, `at=now` after one feed has advanced, and a sealed window after its last open cut.

**A shard remembers contenders.** The second pass mostly looked for the same 46 addresses per axis, which had lost their slot to a more
frequent address or were heavy only in packets. A table with one multiplier per group of slots now holds the recent contenders of a feed set
without collisions, for one more multiplication and one permutation per vector.
