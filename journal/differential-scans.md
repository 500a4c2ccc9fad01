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

## The whole system

**The target, 10 ns per packet in `reference` and half the cost in `uneven` and `scanner`, was missed by far.** "Before" is main before this entry. "After" also
has that day's other changes, such as standbys and hedged shards. All runs shared the machine with builds and tests, and had no oracle.

One run each on 16 cores, with the same driver:

| | `nodes.query`, ns per packet | Links evaluated, billions | p99 in ms: newest, earlier, one feed, open, subset | Mean of the levels' median seal to answer, ms |
|---|---|---|---|---|
| `reference --rate 200M`, 28 s: before | 21.8 | 9.3 | 91, 227, 213, 514, 279 | 156 |
| After | 19.2 | 9.3 | 85, 307, 329, 675, 702 | 140 |
| After, `disclosure_interval=1s` | 17.7 | 7.6 | 184, 492, 435, 799, 692 | 544 |
| `scanner --rate 64M`, 42 s: before | 94.1 | 21.3 | 84, 232, 437, 917, 516 | 127 |
| After | 76.0 | 21.1 | 235, 445, 520, 1263, 1418 | 149 |

The p99 was higher afterwards in both, and above the limit in `scanner`. These runs cannot tell whether this entry, the other changes or the
other load caused that. The update's larger jobs are one suspect.

Four feeds on three nodes, with both versions running at once on eight cores, each with its own driver:

| `nodes.query`, ns per packet | Before | After |
|---|---|---|
| `reference --rate 32M` | 29.9, 32.3 | 28.6, 33.3 |
| `uneven --rate 28M` | 27.3 | 27.8 |
| `scanner --rate 12M`, one scan | 145, 124 | 122, 119 |
| `reference --rate 22M` with a `disclosure_interval` of 0, 200 ms and 1 s | | 35.9, 36.8, 31.7 |
| Its seal to answer, ms | | 125, 196, 524 |

So that shape gains only with a scan. Its runs had up to 7% more evaluations afterwards, for a reason that was not found.

Overloaded runs, with p99 of seconds, gave 19.4 and 23.4 before and 18.4 and 21.1 after in `reference`, and 92 and 89 before and 77 and 92 after in `scanner`.
Two feeds on two cores gave 23.8 and 22.7, and 194 and 168 with a scan.

`disclosure_interval` is off by default: whoever asks for a window that has just sealed is an analyst too, and 1 s saved only 8 to 12%.

## Wrong guesses

- The later disclosure was expected to remove a seventh of the open evaluations, and the suspended rounds a tenth. The links evaluated did not fall.
- Together, the changes were estimated at 30% in `reference` and 40% in `scanner`. They gave 12% and 19%.
- Open cuts are about half of the links, not 70%, so even free ones would leave about 10 ns at these rates.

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
