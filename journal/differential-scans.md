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

**A merged layer refers to its terms.** Without that, each merge of eight level-22 layers was one added and up to seven removed layers, which
made a third of the updates of level 27 dearer than a full scan at 300 million packets/s (estimated).

**Costly rounds of the open frontier stop while queries are ahead of it.** One ran every 6.5 s, and evaluated eleven levels of a cut that no query could use.

## Each change by itself

`evaluate_benchmark`, ns per stored link, minimum and median of nine interleaved repetitions on a Zen 5 with a load average near 100. An
update lacks one of each feed's eight layers. AVX2 is the same processor with the wider target disabled.

| Input | Full scan | With remembered contenders | Update |
|---|---|---|---|
| `backbone_16x26` | 6.7, 7.2 | 6.1, 6.8 | 3.9, 4.7 |
| `cascaded_mixed_16x25` | 6.4, 8.1 | 6.5, 7.3 | 3.8, 4.4 |
| `backbone_16x26`, AVX2 | 8.6, 9.6 | 7.2, 8.8 | 4.8, 6.4 |
| `cascaded_mixed_16x25`, AVX2 | 6.9, 8.4 | 7.1, 8.5 | 4.4, 5.3 |
| `cascaded_mixed_16x25`, slicing once and in jobs of 2^21 links | 6.5, 6.9 | 6.0, 6.5 | 3.0, 3.1 |

One new contender brings the whole second pass back, so remembered contenders gain little in that benchmark. In a 30 s run of eight `backbone` feeds, 40% of the links of
merged top-100 scans still had a second pass, instead of all. That pass had been 11% of evaluation. The later disclosure, the terms and the suspended rounds were not timed separately.

An update costs about 0.35 of a full scan per retained link, 1.2 per changed link of a scan, and 1.6 per changed `backbone` link, whose key matches in many
retained layers. The first guess was 1.25 for both. So an update pays only if less than about half of the links change. That holds for the open cuts of levels 25 to 27 at tens of millions of
packets/s, but at 300 million/s a level-25 window lasts 1.8 s, and only levels 26 and 27 gain.

## Tried or estimated, and not kept

| Option | Outcome |
|---|---|
| A floor at the end of the disclosed answer instead of the leader's tail | Not built. The benchmark's probes ask for windows that have just sealed, about six times a second, so that floor would move as often. The tail covers more later answers. |
| The coordinator announces the addresses close to a ranking | Built as "Announce near contenders to the shards" (3a6e9461), and removed. The links with a second pass fell from 40% to 31%, in runs of different shapes: about 1% of evaluation. |
| One update for all four open levels, with a mask per layer | Estimated at 16% of evaluation in `reference`, against 10% for one level at a time. It needs the layers split at old cut ends, and a rollover of any feed subtracts a window per level. |
| One pass over the nested open cuts of all levels | Estimated without gain: the levels are requested at different times. |
| Copying the Bloom filter's matches by index instead of three compress operations | Equal within the noise, with AVX-512 and AVX2 |
| Loading a batch of indexes before the histogram's additions; scalar loads instead of a gather | 0.64 to 0.71 ns per addition in all forms; 0.36 against 0.5 ns per lookup. Not adopted. |
| Sorted totals per scan layer | Not built. Single feeds, of which few are scans, had 13% of the links of `scanner`. |
