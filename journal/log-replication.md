# Log replication: segments, rolls and takeover

## Problem

A batch is acknowledged after `fdatasync` on two of three nodes. Acknowledgements must resume
within 1 s of a kill and must not stall when a segment fills, and a node that returns with an old
or empty disk must not vote. The same code has to run in a seeded simulation.

All figures are from a 32-core virtual machine with one disk (about 1 GB/s: 16 concurrent `dd`
writers with `oflag=direct,dsync`) that other builds and benchmarks were using. Its load average was
30 to 290, so the worst cases say more about the machine than about the log.

## Decisions made by reasoning; the alternatives were not built

| Question | Chosen | Rejected, and why |
|---|---|---|
| Replica groups | One per segment, recorded in etcd | Raft per feed: a new member must catch up before it counts, and a feed stays on three disks |
| Fence | In memory. Only the creating process appends, so a restart is a fence | A durable mark: one more `fdatasync` in each takeover, on a disk that may be the slow one |
| Write in progress at a fence | Report the durable end and withhold the acknowledgement | Waiting for it puts the slowest disk into the takeover |
| Position | The feed's sequence number | Record numbers: a second index for no gain |
| Creating copies | Before etcd lists the segment | On the first append: two more syncs before an acknowledgement, and a missing file would not prove a lost disk |
| Roll | The old segment commits what it has | Always resending from the commit point writes the whole pipeline twice, most when the disk is saturated. It remains as the path for a lost quorum |
| Copying for takeover, repair and drain | The leader reads and pushes (`SegmentTransfer`) | A pulling replica needs its own peer protocol and state |
| Effects of the state machines | An injected environment with callbacks | Action lists need an id and a dispatch case for each of about 15 continuations |

## Rolls

4 nodes in one process, 4 logs, 256 KiB records at 40 per second each, 4 s, alternating runs.
Latency from append to commit, in ms:

| Segment size | Rolls | p50 | p99 | Maximum |
|---|---|---|---|---|
| 256 MiB | 0 | 5.3, 6.4, 4.8 | 16, 17, 18 | 21, 22, 25 |
| 4 MiB | 36 | 5.4, 6.0, 5.4 | 18, 144, 15 | 27, 194, 22 |

One run with rolls had a long tail. A later 6 s run without any roll had p99 404 ms, so the shared
disk produces such tails too.

## Takeover

| Version | Load | Time of one takeover |
|---|---|---|
| Tail transfer, then creation of the next segment | 6 nodes, 250 MB/s × 3 copies: the disk saturated, commit p50 0.3 to 1.1 s | 0.86 to 1.55 s (four takeovers) |
| Both at once | Idle, 6 nodes | 32 to 46 ms (six takeovers) |
| Both at once | `bench crash`, 4 nodes, 3 feeds, 45 million packets/s | 96, 196, 29 ms; acknowledgements resumed 287, 487, 107 ms after the kill |

The rows have different loads, so they do not isolate the gain of the overlap. The first row shows
what a takeover costs: about five sequential syncs (two etcd writes, a file and its directory, the
tail), each as slow as the disk's queue. The overlap removes one. On a saturated disk the 1 s target
is still out of reach. Creating the next segment before the epoch is claimed would save another,
but two claimants would then create, and delete, the same segment id.

## Cost per record

Wrong guess: the CPU time of the log is per byte. At 160 records per second, 100-byte records took
2.6 CPU seconds in 4 s and 256 KiB records 3.5, against 0.4 when nearly idle. That is about 3 ms per
record on the loaded machine, with some 30 context switches, 65% in the kernel and a flat profile.
At 32,000 records per second, group commit brings it to 0.11 to 0.16 ms. Frames of 2^20 packets or
more keep this cost under 3 ns per packet.

## Faults found

- With all three copies corrupt in different records, reads and repair made no progress: every
  multi-record read failed as a whole. A replica now retries with a single record, and the copies
  heal each other.
- The restart scan took a flipped bit in the middle of an open segment for a torn tail, which on one
  node would have dropped acknowledged records silently (found by reading the code). The store now
  reports the copy as damaged, and a takeover does not count it.
- By reading the code: a full or failed disk would have made a three-node cluster roll every 5 s,
  each time its exclusion ended. A full replica now refuses to create a copy unless a quorum needs
  it, and a roll that no longer improves the group is abandoned.

## Known limits

- [simulation.md](simulation.md) continues the work on takeovers and long chains.
- A copy that is corrupt on every node in the same record cannot be repaired. Reads of that record
  get 503, and repair keeps retrying at its rate limit.

## Rebuilding etcd restored a discarded record

In seed 601 of the promise check, a batch reached only a partitioned leader, and the takeover discarded
it. The feed stayed idle, so no later epoch replaced the record, and `recover` chose the longest copy.

A copy is closed only once it covers the end that etcd recorded, so the shortest closed copy now limits
the segment. The simulation, which checks that a rebuild loses nothing, passed 100,000 seeds with that
rule. The run's disks were not kept, so it is not known that this was its exact case.

That left two cases. A wholly discarded segment has no closed copy. And a fence does not wait for a write
in progress, so every closed copy can be longer than the recorded end. The simulation had checked only that
a rebuild loses nothing. It now also checks, with all disks and with one missing, that a rebuild restores
nothing that a confirmed leader discarded. With only the rule above, 31 of 1,000 seeds fail.

| Option | Outcome |
|---|---|
| Drop segments that have one copy | Rejected: an acknowledged record has one copy after a disk is lost. |
| Delete discarded copies | Rejected: their node is usually the unreachable one. |
| Write a marker before or during the etcd transaction | Rejected: if the transaction fails, the next takeover may keep more, and a surviving marker would cut committed records. |
| Write a marker file after it | Not built: it needs its own operation, repair and deletion. |
| Roll after it, with the last kept record in the segment header | Kept. Rolls already replace lost members, and an audit deletes an earlier epoch's empty copies only after a confirmation. |

The header has the record's whole metadata, because no copy need end there. Appends do not wait for the
roll. Confirmations, and so a collector's new session, wait for the file creation but not for etcd. In three
alternating runs of `crash` at 8 million packets/s, at a load average over 100, acknowledgements resumed after
60, 71 and 137 ms before, and after 60, 129 and 212 ms with this and other changes.

The changed schedules exposed an older fault in 1 of 50,000 seeds. Retention passed a segment with a short
copy, and the only disk with the new floor marker was then rolled back. The next segment had no closed copy,
so the gap looked like an interrupted roll, and the rebuild preferred the expired run. A header now also
states the commit point at its roll. Waiting for two markers before advancing the floor was rejected,
because retention must be able to free a disk that cannot create a file. In 1 of the next 100,000 seeds, the
only surviving copy had been restored by a takeover, and was mistaken for a roll before the log's first commit.
A restored copy always has a durable predecessor, so it is now kept.

## Rebuilding etcd counted an empty disk as lost

In seed 606 of the promise check, `recover` refused six of seven disks because one had no segment. That is
normal after a drain, after repair has replaced a partitioned node's copies, and in a large cluster. `recover`
also took the nodes from the initial configuration, so a removed node came back as down and as a missing disk.

| Evidence that an empty disk lost nothing | Outcome |
|---|---|
| Its `identity` file | Rejected: a node writes it again when it starts on an erased disk. |
| A flag set by its first segment | Rejected: it misses nodes that never got one. |
| A flag that a new disk keeps until its node has seen no degraded log | Kept, in a file that also has the node list and its placement version. |

Empty files no longer count, because failing takeovers create them on erased disks. A disk with records counts
even while that flag is set, as it did before. Requiring the flag would refuse a recovery during the seconds in
which a repaired node has not checked yet.

## Restart with full disks

`bench/full_disk_restart.py` fills three nodes to their `disk_quota`, kills them and restarts them three times.
The times are seconds since `trafmat up` started, at a load average of about 165 on 32 cores.

| Options | Files, 4.8 to 4.9 GB | Ready | Live level 17 | Oldest level 17 | Open level 27 |
|---|---|---|---|---|---|
| None | 27 | 1.3 to 2.4 | 1.4 to 2.4 | 1.5 to 2.5 | 2.7 to 5.8 |
| `--segment-size 64KiB` | 6,113 | 1.0 to 1.7 | 1.1 to 1.8 | 1.1 to 1.8 | 2.7 to 3.2 |
| `--segment-size 64KiB --feeds 64 --rate 20M` | 26,878 | 3.1 to 4.1 | 3.2 to 4.9 | 3.3 to 5.3 | 7.8 to 12.7 |

Loading one node's 10,000 files took 0.9 s; that many default segments hold 2.7 TB, though with larger indexes.
The level-27 time is the rebuild of the tiles. After a restart with a higher quota, the cluster was healthy in
3.4 s and accepted batches. The promise check also held through power losses with no free byte on any disk.
Nothing was changed.
