# Holding a scan window in bounded memory

## Problem

A level-27 scan window has 134 million links. The target is 16 resident bytes per link, queries
included. A plain link takes 12, so one extra copy misses it, and a cascade makes one copy per
level. With a limit below the need, a query must not load the whole window either.

## Options

One owner's sixth of one feed, on one core of a loaded machine; three evaluations each.

| Traffic | Form | Bytes per packet | Merges, ns per packet | Evaluation, ns per packet |
|---|---|---|---|---|
| `scan` | level 27, plain | 12.3, twice that in the merge | 20.2 | 48 to 54 |
| `scan` | level 27, packed | 3.9 | 20.2 | 65 to 76 |
| `scan` | level 23, packed | 4.4 | 8.8 | 68 to 95 |
| `scan` | level 20, packed | 4.8 | 0 | 77 to 88 |
| `churn` | level 27, plain | 6.6 | 9.6 | 4.6 to 5.1 |
| `churn` | level 23, packed | 3.5 | 4.0 | 10.5 to 10.8 |

Packing costs 4 to 5 ns per link and unpacking 2.4 to 2.9.

- Freeing inputs chunk by chunk during a merge, the original plan, still leaves 12 bytes per link
  and sends levels 23 to 26 to the log. It was not built.
- Never merging is cheapest for one feed, but four feeds make 512 layers, and evaluation slows
  sharply past 128 ([cascade-levels.md](cascade-levels.md)).
- Chosen: merge once, to level 22, pack, and drop the inputs. The threshold of 0.7 links per packet
  leaves `churn` plain, because packing it would double its evaluation time.
- A scan that repeats every 2^23 packets looks the same at level 22 but has a 16 times smaller
  level-27 sum. Packed layers are therefore still merged if 1/64 of their key space shrinks by 30%.

The wire codec is as small (4.6 bytes) but has no random access, and an evaluation job needs a few
thousand links of each layer. Packed blocks have 128 links and an index in memory. A spilled layer is
the same index with its blocks in a file. Mapping the file was rejected because mapped pages count
as resident.

## What failed

The first version spilled only when layers exceeded 60% of the budget. With `memory_limit` at
192 MiB (2 nodes, a level-25 scan window), frames, scans and evaluations took another 130 MiB, which
they reserve unconditionally. The allocator was the first suspect, and a minor one.

| Version | Peak resident MiB, leader and other node |
|---|---|
| Fixed share | 307, 223 |
| with `dirty_decay_ms:100` | 282, 209 |
| without huge pages | 243, 228 |
| Spill whenever the whole budget is exceeded, and leave 96 MiB for jobs | 217, 167 |
| without huge pages | 190, 162 |

## Result

One level-27 scan window on 3 nodes, one run each, with a load average above 100:

| `memory_limit` | Peak resident MiB | Bytes per link above idle | Query |
|---|---|---|---|
| 8 GiB | 860, 627, 630 | 15.7 | 2.6 s |
| 384 MiB | 332, 306, 303 | 6.5 | 6.3 s |

Layers are 4.6 of the 15.7 bytes. The query raised the peak by 3.8; the rest was there after ingest,
when the log's record cache is full and smaller windows have been evaluated.

## The smallest limit

Limits from 64 MiB were accepted but did not hold. Three nodes took three raw batches of 2^22
distinct links and answered four queries. With a limit of 128 MiB they peaked at 162, 94 and 157 MiB,
and with 192 MiB at 178, 120 and 153. Code and stacks take 32 MiB, such a batch 36 MiB, and its frame
about as much, and none of them can spill. Splitting a batch would give up its atomic commit, so a
lower limit is now refused. In an overloaded `scanner` run with 192 MiB, the largest peak was 183 MiB.
