# Seeded simulation of the log

## Problem

The log's tests on real clusters cover a few dozen fault orders. Its author named two that they
miss: a takeover with several open segments, and a leader crash after a stalled roll.

## Design

| Question | Chosen | Rejected by reasoning |
|---|---|---|
| Production code under test | `Leader` with all its parts, `Replica`, `FeedState`, `compare_batches`, `reconstruct_log` | Whole nodes: Asio timers and sockets would need a virtual clock |
| Placement | Arbitrary leaders and false suspicions, delivered late | `assign_roles` produces a subset of these, and safety must not depend on it. `tests/cluster` simulates it and the failure detector |
| Publisher | Its own simulation in `tests/query`, on the contract that this one checks | One combined simulation: the publisher's takes 30 ms per seed, this one 7 ms |
| Fault kinds | A random 40% of 16 kinds per seed, plus faults right after etcd writes | All kinds in each seed: crashes mask slow faults |
| Disk damage | One disk until every segment is repaired, judged from the disks | Asking the leader would trust the code under test |
| Injected defects | The simulated disk and network commit them | Switches in production code |

`LeaderHost`, `FeedLeader`, `Scrubber`, `SegmentStore` and the wire format are modelled, not run.

With a defect injected, the checks of the disks are off, so only its effect on the history reveals
it. In the first version, of 300 seeds, 3 detected an acknowledgement before fsync, 16 a skipped
fence, and 20 an empty replica counted as a vote.

## Faults found

The first 24,000 seeds had 214 failures. None lost or changed a record in a running cluster.

| Seeds | Fault | Fix |
|---|---|---|
| 166 of 24,000 | `trafmat recover` confused a gap from an interrupted roll with one from retention, and chose the wrong side. With `--accept-data-loss` it could discard a whole log | Disks mark the floor before they delete. Only a closed segment or an epoch's first one proves a gap real |
| 28 | A corrupt, uncommitted record at the end of the longest copy blocked every takeover | Ignore corrupt copies if the other fences suffice |
| 17 | Two leaders took over in turn, and the later one deleted the earlier one's empty segment and left. The earlier one saw no fence and never restarted | After a failed probe, compare the epoch with etcd |
| 3 | A repair target lost its disk and was audited before etcd listed its copy, which then counted as complete | Compare incarnations after listing |
| 6 of the next 24,000 | An append timed out after a later one had acknowledged its records. An idle log stayed degraded | Ignore such errors |
| 1 of the same | `recover` preferred an abandoned segment to the one that replaced it | Extend an epoch in both directions |
| 1 of 60,000 | Lost floor markers were not resent | Retry |
| 2 of 150,000 | Retention expired every closed segment, and a disk was lost before any had the marker, so `recover` had no proof for the open segment | Keep the newest closed segment |

For the last two, an exception in the check was written first, because `recover` reports the gap and
refuses. It was discarded in favour of the fixes. Marking the floor before etcd records it was
rejected too: after a crash and a raised limit, `recover` would silently drop retained data.

The simulation missed one fault that the promise check found: with all disks full, a group kept a
dead member and could not confirm its leader. Liveness was checked only after everything had healed.
With a final phase in which one node fails permanently, 12 of 1,000 seeds reproduced it.

## Long chains

`LongChainTest`: three nodes and a real etcd, every segment degraded, load average 90 to 140, one
run each. The status time is the shortest of ten calls.

| Segments | Takeover before | After | Status before | After | Oldest segment readable after |
|---|---|---|---|---|---|
| 10 | 21 ms | 22 ms | 1.2 ms | 0.4 ms | 24 ms |
| 10,000 | 430 ms | 21 ms | 8.9 ms | 1.2 ms | 0.49 s |
| 100,000 | 7,463 ms | 22 ms | 128 ms | 0.8 ms | 3.6 s |

Loading the chain in the background gives the takeover gain, and a summary that is scanned in
batches the status gain. Tracking only degraded segments was rejected: a dead leader had a copy of
every segment. Audits and repair passes also run in batches; their effect was not measured.

## Takeover on a saturated disk

The next segment is now created during the claim, which leaves three sequential syncs instead of
four. Two claimants may create the same segment, so neither removes a copy before it has won.
With 16 `dd` writers of 16 MiB direct blocks and no tail to copy, in three alternating runs of three
takeovers each:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before | 0.40 to 0.50 s | 0.49 to 0.53 s | 1.01 to 1.03 s |
| After | 0.33 to 0.35 s | 0.38 to 0.41 s | 0.31 to 0.33 s |

The tail is also copied in chunks of 32 MiB instead of 4 MiB; this was not measured by itself. With
both changes, `bench crash` (4 nodes, 4 feeds, 20 million packets/s, 16 `dd` writers of 4 MiB blocks)
took over in 0.87, 0.88 and 0.52 s. Acknowledgements resumed after 1.21, 1.25 and 0.97 s, so on such
a disk the 1 s target is still missed. The old binary rejected that scenario's options.

## A case found by reasoning

If etcd was lost while an epoch's first segment was empty and its second was not, `recover` could
attach the second to an uncommitted tail of the previous epoch. The simulation checked committed
records only. The header cannot hold the predecessor's length, because a file is created while its
predecessor still grows. It now holds the epoch's first sequence number: a segment that begins later
continues only a segment of its own epoch. The simulation checks this too, but 9,000 seeds without
the fix did not reach the case, so only a unit test covers it.

## Seeds run before 0.1.0

No seed failed in these runs.

| Simulation | Seeds | Code |
|---|---|---|
| Log and takeover | 100,000 | The feature freeze |
| Failure detector | 100,000 | The feature freeze |
| Placement | 100,000 | The feature freeze |
| Publisher | 20,000 | Unchanged since an earlier run of 100,000 seeds |

## Known limits

- Nodes are drained in the simulation, but not added or removed, and no takeover is forced.
