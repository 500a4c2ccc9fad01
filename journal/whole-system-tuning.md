# Tuning the whole system

## Problem

The kernels were tuned, but `reference` at 280 million packets/s collapsed: query medians of 10 to
20 s and a tile lag of 3 s. Two machines were used. The *busy* one is a Zen 5 on which other work took
10 to 19 of 32 cores, so only its profiles and CPU times mean anything. The *idle* one is a Zen 3
without AVX-512. Figures are single runs unless stated. Several changes were measured only together,
for lack of time on the idle machine.

## A feedback loop between evaluation and merges

Once queries queued, the publisher's evaluations ran at the priority of merges. Merges fell behind, so
evaluations read hundreds of small layers and got slower still. Even without overload, a window was
evaluated at the moment it sealed, before its last merge.

- Every evaluation now ranks below merges. The publisher yields to analysts unless they queue.
- Three of four query jobs go to the most urgent and shortest call; the fourth is round-robin.
- An evaluation waits up to 300 ms for the merges in its range.

| Busy machine | Before, 280 million/s | After, 220 million/s |
|---|---|---|
| Slicing layers, share of the profile | 5.2% | 0.8% |
| Seal and query workers, ns per packet | 41.6 | 29.1 |
| Timing conditions | Missed | Met |

The rates differ, so this overstates the gain. The fair comparison, of all changes since the baseline,
is in `performance-0.1.0.md`: 93 to 107 ns against 70 to 71.

Frontier evaluations also start earlier (2.5 and 6.5 s instead of 3 and 7.5 s), because they now
yield. That was not measured by itself. It allows 42 instead of 34 rounds per minute.

## Freed memory

A decay time of 10 s instead of 1 s took page zeroing from 10.6% to 7.2% of the profile and the
allocator's thread from 1.3% to 0.4%. The rest is growth during the first 24 s. A node now keeps
freed pages for 1 s per GiB of its limit, which [allocator.md](allocator.md) later replaced.

## Threads

Idle machine, 300 million packets/s, six nodes:

| Workers, event loops per node | Duration | ns per packet | Nodes' system time | Query p99 by class, ms |
|---|---|---|---|---|
| 10, 3 | 42 s | 74.8 | 6.1 | 402, 659, 840, 421, 990 |
| 7, 2 | 32 s | 75.1 | 5.0 | 189, 262, 716, 307, 366 |
| 5, 1 | 32 s | 71.5 | 4.4 | 101, 222, 280, 109, 771 |

The first two runs had a disk stall, so the evidence is weak. The choice is 6 and 2: one loop would be
about 80% busy with raw batches.

## The disk

At 380 million packets/s the processors kept up for 16 s. Then the backlog grew with cores idle, I/O
wait rose, and etcd timed out. All three 60 s runs at 300 million had such a period, starting after
24 to 34 s. The guess is writeback on the host; it could not be confirmed from the guest. Two of three
shorter runs met every timing condition at that rate, so short runs mislead.
[segment-reuse.md](segment-reuse.md) has the later diagnosis.

Queries below level 20 read the log, and waited for the disk as well. Caching 24 s of records cut
reads from 4.5 to 7.1 GB in runs of 32 to 42 s, to 1.1 to 1.9 GB in 60 s. Scan records get an eighth of
that cache. The writes remain: the frame format is fixed, at 0.72 bytes per packet.

`raw` at 250 million packets/s fell 4 s behind with at most 18 cores busy, with one frame of 2^21
headers in flight per feed. The limit is now 2^22; the effect was not measured. Delaying raw batches
to fill a block would save up to a third of their stored bytes, but would slow clients with few
batches in flight. It was [built later](raw-batch-delay.md).

## Kernels

Old and new ran at the same time on one processor of the busy machine, three times each.

| Change | Before | After | Kept |
|---|---|---|---|
| Unpacking with constant shifts, µs | 436, 440, 438 | 268, 270, 271 | Yes |
| Eight loads before their dependent stores: evaluation `16x23`, ms | 19.6, 19.6, 17.8 | 19.1, 19.2, 17.8 | No |
| The same: frame builder, ms | 11.7, 11.2, 11.7 | 11.9, 10.6, 10.8 | No |
| One-byte counters that reject unrankable entries before a reducer: scan `1x27`, ms | 997, 949, 816 | 914, 880, 937 | No |

Grouping loads was a wrong guess. A histogram in L1 went from 1.00 to 0.54 ns per entry, as expected
with speculative store bypass disabled, but the real loops wait for L2 and memory. That experiment
also read each layer once for both axes in the second pass, which stays although it showed no gain.
The reducer's filter probably fails because a scan's thresholds are only 2 or 3.

Ranking the top 10 instead of 100 takes 8.2 against 10.0 ns per link on `16x23`, and 7.7 against 17.7
on `1x23`, so ad hoc cuts of every size now do that. A later `top=100` evaluates the cut again.
Prefetching the generator's output changed nothing (5.3 against 5.2 ns).

## Frame size and acknowledgement gaps

At 190 million packets/s a frame of 2^21 packets took 180 ms to fill, which was half of the longest gap
between acknowledgements. A collector with nothing outstanding now ends a frame at 2^20 once it is 62 ms
old. That raises the stored bytes from 0.723 to 0.749 per packet. On the idle machine at 200 million, the
best run's longest gap was 185 ms and its acknowledgement p99 125 ms. The two others had gaps of 347 and
1,057 ms, probably in slow periods of the disk, so the change by itself is not well measured.

## Default settings on the idle Zen 5 machine

Before the heap prefault, 340 million packets/s was valid only with `preallocated_memory=6GiB`, at 43 ns
without the preallocation's CPU time. Defaults now carry 360 million at 50 ns, which includes that time.
420 million failed with 20 cores busy, when etcd logged fsyncs of up to 1.8 s on the shared disk. A
`simultaneous-seal` run at 324 million failed in the same way, and its repetition was valid. A second run
at 360 million, started by the peer comparison, exited with 1; the script discarded its report, and now
keeps it. A third was valid at 42 ns. performance-0.1.0.md lists all of these runs.

On Zen 3, the valid runs of 1e5f14f took about 5% more CPU time than those of 278c6ac, on other
instances of that machine: `reference` 62 against 58 to 59 ns, `uneven` 54 to 56 against 52 to 53, and
`scanner` 158 to 165 against 152 to 160. The [memory changes](allocator.md) account for about 2 ns, and
collectors now close frames sooner.
