# Checking the promises from outside

## Problem

Unit tests and the simulation share their authors' assumptions. The promise check was written from
the brief, the design and `docs/` by a model that wrote none of the product and read `src/` only
afterwards, to diagnose findings. It must verify every answer, including level-27 cuts of several
feeds, from Python, on a machine with a load average of 60 to 370 on 32 cores.

## Design

| Question | Options | Choice and reason |
|---|---|---|
| Oracle | Keep all headers and sort each cut; periodic streams over a fixed link set | Periodic. A merged level-27 cut is 4.8 GB of headers. With a prime period of 1,000,003 and 2^17 links, any cut is a difference of prefix counts. Its tests compare it with the brute-force reference. |
| Partitions | A TCP proxy; nftables; routing rules | `ip rule ... blackhole` in a router namespace. It drops packets silently, selects by direction and port, and needs only iproute2. Non-loopback addresses also force TLS, as in production. |
| Disk | Loop devices; a shim alone; tmpfs and a shim | tmpfs gives a real `ENOSPC` inside a user namespace. The shim keeps undo records until `fsync`, so a power loss reverts random sectors and unsynchronized file creations. It removes `O_DIRECT`; the run on separate machines covers that. |
| Ten times the load | Send faster; slow the cluster | Python cannot saturate the product, so each disk is limited to the measured write rate and the clients' rates are multiplied by ten. |
| Position of a killed stdin collector | Trust `status`; derive it | The next collector's summary gives `first_sequence`, and the oracle then checks the content on both sides of it. |

Only the chosen options were built.

## Can it fail?

- 65 modified histories are each rejected with the expected promise.
- With a shim changed so that `fsync` leaves a write volatile, which equals acknowledging before
  `fsync`, one `power_loss_all` gave 13 `durability`, 173 `exactly_once`, 120 `window_bounds` and 7
  `immutable_answers` violations.

## Runs on one machine

| Commit | Runs (seed: options) | Faults | Reports |
|---|---|---|---|
| 9325a41 | Trial, single faults; 3, 4, 5: 35 random faults on 5, 3, 4 nodes | 140 | Check errors 1 and 2 below |
| 1ec07f7 | Single faults; 11 to 14: 102 random faults on 5, 3, 4, 3 nodes, segments of 1 to 256 MiB; 15: 68 with retention | 510 | Check error 3 |
| 6f09f13 | Draining and full disks; 33: 72 with `memory_limit=96MiB`; 34: 72 on 8 nodes; 35: 40 rounds of one damaged disk plus three other faults on 3 nodes | 323 | None |
| a9ce692 | Single faults; 41: 72; 42: 72 with retention; 43: the findings below | 200 | None |
| a8eacb0 | Single faults; an isolated node under overload | 56 | None |

In total: 1,229 faults, 259,261 acknowledgements, 105,599 answers with status 200, 6,367 runs of
`collect` and 11.8 billion headers. Power losses hit 1,854 unsynchronized operations. No batch was lost
or counted twice, and no answer was wrong, partial, changed or behind an earlier one.

## Run on separate machines

Commit 4a25a5f ran on five 2-core virtual machines with ext4, with the clients on a sixth, for 470 s
and 2.2 billion headers. The 47 faults were 8 power losses of one machine, 8 of all five with etcd, 3
pauses, 4 disks limited to 20 operations/s, and 24 partitions (10 isolating, 8 of two against three, 6
one-way). Every promise held over 17,088 acknowledgements and 5,626 answers, and no node exited.

| Fault | Longest gap between a feed's HTTP acknowledgements |
|---|---|
| Power loss of one | 0.4 to 1.6 s, and one of 10.1 s |
| Power loss of all, restarted after 2 s | 3.4 to 3.9 s, and one of 10.2 s |
| Pause | 2.1 to 3.1 s |
| Slow disk | 0.5 to 0.6 s |

These include the sender's own timeout of up to 10 s on a node that has stopped, so they are upper
bounds on the takeover time.

## Repetition after the last fixes

A second model that wrote none of the product ran commit 73cd008. Ten clusters ran at once, at a load
average of 170 to 190; one sample showed 49% steal time and about one core per cluster.

| Seed | Nodes and options | Faults | Result |
|---|---|---|---|
| 101 | 5, each fault singly | 36 | All promises held |
| 102, 103 | 3; 4 | 144 | All promises held |
| 106 | 5, `retention_size=16MiB`, `segment_size=2MiB` | 72 | All promises held |
| 108 | 3, `segment_size=1MiB` | 72 | All promises held |
| 111 | 5, mostly kills and pauses | 30 | All promises held |
| 105 | 8 | 58 of 72 | **`recovery` violated**; the other 13 promises held |
| 104 | 5 | 43 of 72 | The check aborted: `revert_writes` got `ENOSPC` during `full_disk_all`. No violation until then, and no final read. |
| 107 | 6, `memory_limit=96MiB` | 43 of 72 | Stopped for lack of time. No violation until then, and no final read. |
| 121 | Five 2-core virtual machines: 3 power losses of one, 5 of all, 9 partitions | 17 | All promises held over 841 million headers. The slowest rebuild took 5.7 s. |

With seed 105, node 0 gave only 503 to `level=27&index=open` for 140 s during `only_reserve_free`.
Tile rebuilds finished after 133 to 173 s, and `tile.scan` calls, local ones too, kept reaching the
fixed `kScanTimeout` of 10 s. Seed 111 had rebuilds of 117 s with free disks, so the likely cause is
CPU starvation plus that timeout. [Later runs](#recovery-without-spare-cpu) confirmed both.

A separate script (seed 112) added and retired 12 feeds during 24 kills and pauses, then cut all power.
All 1,760 answers were exact and unchanged, and no batch sent after a retirement was accepted. The
script's 51 reports were its own error: it expected every feed in its 51 single-feed queries.

## Rebuilding the list

A third model listed 31 promises from the brief, the design and `docs/` before it read the check or
`guarantees.md`, and never read `src/`. The check lacked about half of them.

| Added | How it is checked |
|---|---|
| Drill-down, heat map, export, filters, groups | The same oracle and ordering rules as a query. An export is recorded as a digest. |
| History, window lists, `time_end` | Each point counts as an `at=TIME` query, and some are repeated as one. |
| Added and retired feeds | Each query has required and allowed feeds, from bounds on when each change took effect. |
| Retention | One feed passes 2^28 packets. A 410 must be below the floor of the next status. |
| Credentials, reveal, audit, leaks | An operator client, and a search of all disks, logs and etcd |
| Adding and replacing nodes, `safe_to_stop`, `recover`, planned moves | Five new faults, and a node that joins every run under load |

The old check had these defects:

| Defect | Cause and fix |
|---|---|
| `ENOSPC` on a power loss with a full disk | It rewrote sectors that a failed write had never allocated. It now skips unchanged sectors. |
| Explicit indexes of feeds 2 and 3 were always 0 | They now follow the status. |
| No 429 | TCP slows a pipelined sender, and each analyst waited for its answer. 500 pipelined queries now get about 430. Batches need stalled disks and separate connections: 15 got 429 in a run with 128 MiB per node, 1 with 192 MiB and none with 512 MiB, where they time out with 503 first. |
| One clock skew relaxed `at=TIME` by 600 s for the whole run | The tolerance now applies only to time stamps that the skew can have affected. |

The periodic streams never produce packed or spilled layers. A script that is not in the repository
therefore sent `scan`, `churn` and `backbone` traffic, with about 1 GB spilled, through 17 drains, kills
and pauses. In two such runs, all 243 answers had the right total, and the 81 sealed cuts were equal after
a restart.

### Findings

| Finding | Outcome |
|---|---|
| A retired feed refused a repeat of a committed batch, so a sender could not learn its outcome | Fixed |
| An export did not name `missing_feeds` | Fixed |
| An isolated node answered 400 for a feed that had just been added | Fixed in 8ae842f |
| `recover` brings a removed node back as `down` | Fixed in 6aeb601 |
| In a pipeline of two tiny batches, the second was acknowledged as a duplicate after the first was refused, twice in 292 faults. The refusal can be sent before the second request is parsed. | Both responses were true. Fixed in 24918e5. |

Two of the new rules were wrong, and the model that owned the server read each correction. A node cannot
void a batch that arrives after its refusal, so that rule now applies to pipelines in one TLS record.
A change of credentials gets the documented 3 s until the cluster has recovered, not only during a fault.
Seeds 306 and 603 failed the earlier rule, and their records pass this one.

### Recovery without spare CPU

`recovery` allows 120 s for a level-27 answer. The cores were shared with other work at a load average of
40 to 340, so the rows are not controlled comparisons. No answer was wrong in any of them.

| Seed, nodes | Commit | Cores | Result | Cause |
|---|---|---|---|---|
| 105, 8 | 4539583 | 1 | Violated after 36 faults | Scans reached a fixed 10 s timeout and were repeated |
| 105, 8 | 7cdf3ab; 04e6553 | 1 | Both violated after 5 faults | Abandoned evaluations kept 8 MiB each and filled the memory budget |
| 105, 8 | 6e3ca66 | 1, then 4 from fault 27 | Violated after 68 of 72 faults, once a 50-node cluster shared the cores | The rebuild took 105 s, and a planned move added to it (postponed since 25044a3) |
| 207, 6; 208, 3 | 7cdf3ab | 3, with `nice` | Both violated after 31 faults | Rebuilds of 64 to 94 s |
| 207, 6; 208, 3 | 6e3ca66 | 3 for both | 207 held; 208 violated after 16 faults | Rebuilds of up to 84 s, on about 0.2 cores per node |
| 208, 3 | 6e3ca66 | 4 | `recovery` held; at most 29 s | |
| 105, 8 | 25044a3 | 1 | Stopped for lack of time after 25 faults, without a timeout | Rebuilds of up to 175 s |

The first guess for the full budget was the rebuild's cache, and the second was retried batches on full
disks. Holding the disks full for 56 s with spare CPU showed no growth. The timeout event then had the
last status from before the wait, which misled the diagnosis; it now fetches a new one.

### Runs after the speed work

Seven clusters of 3 to 7 nodes ran at once on ten shared cores, each with `--random-faults 42 --rate
150000`, which injects every kind once. Their settings included segments of 1 and 256 MiB,
`memory_limit=192MiB` and retention. Three nodes skip `replace_node`.

| Commit | Seeds | Faults | Violations |
|---|---|---|---|
| 25044a3 | 301 to 307 | 292 | The pipeline race, twice |
| 4ba210f | 501 to 507 | 292 | None |
| 1886d46 | 601 to 607, 611 to 617, 620 | 548 | `exactly_once` with 601; `recovery` with 613 and 614, which ended after 32 and 13 faults |
| 16cd179 (built just before that commit) | The same, with 721 for 620 | 559 | `recovery` with 606, which ended after 9 faults |

With seed 601, a batch reached only a partitioned leader. The next leader took over without it, the feed
was retired, and the retries got 404. After `recover`, 200 s later, the log had that batch.
Fixed in 16cd179.

With seeds 613 and 614, one node's `fsync` took 8 s and 1.5 s. Nearly all queries then hung until the
timeout of 120 s, on idle processors. Repeating `slow_disk` reproduced a stall of 25 s in 2 of 5 short runs.
The first guess was a deadlock of scans. In fact the credential table was flushed on the shared workers,
which only the new operator client exposed. Fixed in cf15b3e; seed 721, one of the two, then held.

With seed 606, `recover` got six of seven disks and refused: "only 5 of 7 nodes supplied segments".
Node 5 had just returned from two partitions, so repair had probably replaced all its copies, and an
empty disk looks like a lost one. That cause is inferred, and was fixed in 6aeb601.

Three clusters of five 2-core virtual machines with ext4 each got the same faults:

| Commit | Faults per cluster | Headers in total | Violations |
|---|---|---|---|
| 25044a3 | 9 power losses of all, 6 of one, 14 partitions, 6 pauses, 3 slow disks | 3.2 billion | The 400 for an added feed, once |
| 4ba210f | 4 power losses of all, 5 of one (once with an erased disk), 4 partitions, 1 pause | 1.1 billion | None |

## Strict rules, and the runs on the final code

A fourth model, which wrote none of the product, took over the check once the known faults were fixed.

| Rule | Before | Now |
|---|---|---|
| A failed batch voids its pipeline | Only within one TLS record, after 409, 429 or 503 | At any size, after any failure |
| A credential change applies at once | Also excused for 3 s after a change made during a fault or a recovery | Excused only until 3 s after a fault |
| `collect` resumes a file | One path | For 30% of the files, runs alternate with a gzip copy |

| Commit | Where | Seeds | Faults |
|---|---|---|---|
| 799f1a9 to b42d3ef | One machine, mostly at a load average of 60 to 260 | 28 runs; the first 6 with the earlier rules | 1,156 |
| bdb6066 | Five machines | 811 to 813 | 3 power losses of all, 3 of one, 9 partitions, 3 pauses |
| 619dc80 | One machine | 306, 601, 603, 606, 901 to 909, 911 to 913 | 669 |
| 619dc80 | Five machines | 921 to 923 | 4 power losses of all, 5 of one, 22 partitions, 8 pauses |
| bcf1cd3 | One machine | 26 seeds from 931 to 973, with 21 faults each | 542 |
| bcf1cd3 | Five machines | 981 to 983 | 8 power losses of all, 6 of one, 9 partitions |

No promise was violated, and no server exited. Five of the 28 runs repeated chosen rounds: `recover` after
partitions and after replaced disks, takeovers on full and failing disks, overlapping tile moves, and partial
partitions. The exact options of seeds 306, 601, 603 and 606 had not been recorded, so they repeat the original
faults and traffic on 7, 5, 4 and 7 nodes; only the last count is known to match. Seed 105 on one core was
not part of these runs. It still violated `recovery` for the model that worked on the rebuild.

### Review of the fixes

| Finding | Outcome |
|---|---|
| A new capture under a reused path was resumed if its headers began like an older one's: the feed got 12 of 22 packets | Fixed in 102c760 |
| Refusing calls to down nodes (9fac66a) undid the broadcast of credential changes to them | Fixed; found by reading, and no test covers it |
| `recover` reported no loss when a header proved that the log had been longer | Fixed in c071fd3 |

The restored tests of tile balance, the load controller, the load shedder and address totals have their
original bounds. Tile shares are still inexact while a node of a cluster with over 20 owners is down. The
test of delegated splits has its original limit, but now waits for the first window's delivery.

### Sanitizers

| Commit | Run | ASan and UBSan | TSan |
|---|---|---|---|
| 8e519b0 | `make test` in one piece | 911 of 911 | 910 of 911 |
| 619dc80 | The same tests, divided among 3 and 5 machines | 951 of 959 | 959 of 959 |

No sanitizer reported anything. The TSan failure was the benchmark's final sample, whose classes shared one
deadline of 30 s; it now ends after 30 s without an answer (dcc23c4). The eight others found
[no free ports](external-interfaces.md#wrong-assumptions). The fivefold command timeout of sanitizer builds stays:
it only ends a hung command, and one passing test took 239.9 s of the usual 240 s.

## Two violations on 1e5f14f

Two of 28 runs (558 faults) failed. Three clusters on separate machines held every promise.

| Seed | Violation | Cause | Change |
|---|---|---|---|
| 1004 | A revoked credential worked 23 ms after the confirmation | A new node served HTTP before the placement listed it, so the change was not sent to it. | A new node reads the credentials again after joining, and only then serves. A change reads the placement from etcd before it is sent. |
| 1010 | `all` omitted a retired feed | The check was wrong. A batch was stuck on full disks when its feed was retired, and sealed a window 21 s later. | The feed is required if the window was committed before the retirement began, or if any answer included it. |

Making the retirement wait for such batches was rejected: merged queries get 503 while a retirement is
undecided, which would last as long as the disks are full. A second model agreed that the check was wrong,
found the first replacement both too weak and unsound, and wrote this one, which the first then read.

All 28 seeds and the separate machines then held on 5fa0f89. A seed does not fix the timing, so that does
not show that the first race was hit again; it has no deterministic test.

## Frames stored as parts

A model that wrote none of the product read the new data path against the design's hazards, and the
other models' changes to the check. No rule had been weakened. It found no execution that loses, doubles
or misplaces a packet.

| Added | Why |
|---|---|
| A spool for the collector of standard input, and `collector_killed_in_outage` | No fault had left a spool. Its frames must extend the killed collector's prefix exactly. |
| `partition_from_clients` | A collector now writes to every node, not only to its leader. |
| `slow_link` | The overload detector and the late-part rule had only met slow processors and disks. |

| Finding | How it was found | Outcome |
|---|---|---|
| A first-time batch was a `duplicate` if its feed was retired meanwhile: the leader moved, and the forwarding node's retry took the path for retired feeds, which ignored `append_id` | Seeds 2002, 2004 and 2011, once each | Fixed |
| Receipts named no part and passed through the collector unsigned, so a faulty one could commit a manifest of parts that no node had | Reading | Fixed: the holder signs each with its incarnation |
| Queries of scan traffic exceeded `memory_limit` | Reading, then the runs below. The check's 2^17 links cannot show it. | Fixed |
| A node that restarts but cannot join gives receipts that the leader always refuses | Reading | Not reproduced: the node was marked down before etcd could be stopped. No change. |

### Memory of reads

Nodes with `memory_limit=192MiB` held 48 to 143 million packets of scan traffic, and got about 60 concurrent
queries of levels 17 to 27. Each cell is the highest peak of any node in MiB, from one run at a load average of 50 to 100.
"Restarted" kills the nodes in turn and starts them again, which leaves all tiles with the last two.

| Code | 11 nodes, two killed | 11 nodes, restarted | The same, then two killed | 6 nodes, restarted |
|---|---|---|---|---|
| 0.1.0 | | 127 | 152 | |
| 887bb93; with scans on all owners | 224; 201 | | | |
| Reconstructions limited to 1/8 of the budget | 162 | 273 | 234 | 307 |
| An owner's reads of parts limited and charged | | 204; 186 | 371; 188 | 227; 243 |
| Scans decode series of parts (another model's change) | | 229; 233 | 239; 188 | 240 |
| All loads together limited to three scan capacities | | 172 | 167 | 171 |

The second limit alone gained little. A heap profile then showed 114 of 138 MB in finished layers, which
concurrent loads held while they waited for the remaining tiles or for a worker to pack them.
The slowest of those queries took 5 to 16 s on 11 nodes, before and after the limits, and 2.5 to 3.5 s in 0.1.0.
That was not investigated further.

### Runs with parts

| Commit | Seeds (nodes) | Faults | Violations |
|---|---|---|---|
| 7e7efca, 887bb93 | 2001 (6), 2002 (8), 2003 (5), 2004 (3), 2011 (7), 2012 (6) | 259 | The duplicate flag, three times |
| Four builds during the fixes | 2021 (8), 2022 (4), 2031 (5), 2032 (7), 2051 (8), 2052 (6), 2061 (3), 2062 (7) | 363 | None |
| Before ab3e85d | 2041 (6), the new faults | 17 | The check was wrong: `first_sequence` precedes the spooled headers, which its model did not count yet. With them, the record passes. |
| 898e20f, frozen | The twelve below, at once, at a load average of up to 153 | 563 | None |

The final runs had 209,841 acknowledgements, 89,658 answers to queries, 14,285 to ranges, peaks and followers,
4,225 runs of `collect` and 10.5 billion headers, of which 5.6 million came from spools. Power losses hit 402
unsynchronized operations. Seed 2101 injected each fault singly; the others had `--random-faults 47`.

| Seed | Nodes | Other options | Most parts |
|---|---|---|---|
| 2101 | 6 | | 9,291 |
| 2002 | 8 | `--rate 800000` | 40,571 |
| 2004; 2107 | 3; 4 | | 0 |
| 2011 | 7 | `--rate 800000`, `memory_limit=256MiB` | 66,560 |
| 2105 | 5 | `memory_limit=192MiB` | 3,560 |
| 2106 | 6 | `--stdin-rate 2000000`, `retention_size=16MiB`, `segment_size=2MiB` | 7,925 |
| 2108 | 8 | `segment_size=1MiB` | 4,693 |
| 2109; 2112 | 5; 8 | | 2,140; 10,437 |
| 2110 | 7 | `segment_size=256MiB` | 16,534 |
| 2111 | 6 | `repair_delay=20s` | 5,295 |

New kinds of fault change the sequence that a seed draws. So seeds 2002, 2004 and 2011 did not repeat their earlier
faults, and a unit test covers the duplicate flag.

### Seed 105 on one core again

Eight nodes, etcd and the clients were pinned to one core, which other work also used, at a load average of 20 to 150.
The last two rows pass the 72 faults that 0.1.0 draws for this seed as `--rounds`. All three violated `recovery` at level 27.
No answer was wrong.

| Commit | Faults until then | Longest late rebuild | Cause |
|---|---|---|---|
| 887bb93 | 32 | 165 s | The overload detector took the tiles of three nodes in turn during one rebuild. This run also had the duplicate flag, for one pipeline of three batches. |
| dac590b | 50 | 241 s | The same with four nodes: its fixed pause of 15 s was far shorter than a rebuild. |
| 898e20f | 32 | 236 s | The detector now waits for the rebuild, and overloaded no node near the timeout. Filling the disks paused each node for long enough to be marked down, `slow_cpu` followed, and six nodes were still rebuilding at the timeout. |

So the detector prolonged the rebuilds, but a lack of CPU time suffices. The violation remains open.

## Findings of the first runs

All came from reading the histories, since refusals and delays violate no promise.

| Finding | Outcome |
|---|---|
| With all disks below the reserve and one node paused, live queries of one feed got 503 for all 65 s. A roll required nodes with space. | Fixed in a9ce692; four short repetitions had no 503 |
| With all disks full, batches got `timeout`, not `disk_full` | Fixed in a9ce692; seen 105 times since |
| An isolated node held HTTP batches for over 10 s | Fixed; the slowest refusal is now 5.5 s |
| A tile rebuild can exceed 5 s with two workers per node: up to 14.5 s on the loaded machine and 19.7 s on the virtual machines under back-to-back faults. Large queries wait meanwhile. | Open |

The first guess for the slow rebuild was a timeout on a silent node, because it was first seen after a
partition. The data does not support that: from 60 s into a run, the median was 1.5 s after 30 pauses
and partitions and 3.2 s after 25 kills. The kills that had looked fast came early, when the open
level-27 windows were nearly empty.

## Errors in the check

1. Two paused nodes died of `SIGHUP` when the launching shell exited. Servers now have their own
   sessions.
2. With one link between A and B broken, the check required B to answer, but the cluster excluded B.
   It now requires all nodes except either one.
3. Three nodes that were started while every `fsync` failed exited with that error, which is correct.
   Exactly that case is now allowed.

The model that wrote the server reviewed the changes for 2 and 3.

## Not covered

- Exports are at most 2 MiB, so a fault rarely interrupts one.
- The link set is small, so memory pressure is far below that of scan traffic.
- Freshness is measured at the start of a request, and a 503 is always allowed. The check proves that
  no stale 200 is served, not that an answer arrives within 5 s.
- On one machine, etcd is killed but loses no writes, and a power loss reverts no rename.

## Healthy with an erased member

The fault `disks_lost_in_turn` erases the next disk as soon as the status is healthy. One run then lost two copies of an
open segment. A member had been erased and restarted within 0.1 s, the leader had rolled, and the older segment was still
open 1.8 s later. The status counted that member because its node was up and no request to it had failed. It now compares
the member's incarnation with the placement, and a segment no longer waits for a process that has ended before it closes.
Why that segment stayed open was not established. The same schedule, and 60 further erased disks, then passed this promise.

## The list for release 0.2.0

A model that wrote none of the server listed the promises of the brief and of `docs/` again, and compared them with the check.

| Unchecked promise | Now |
|---|---|
| A sealed window is answered within 5 s. A 503 had always been allowed. | `seal_latency`: after each recovery, the next window of feed 0 is timed, by index and in `at=now`. The slowest took 3.8 s, with scans on nodes of 256 MiB at a load average of 47. |
| `collect --follow` sends each packet once, through growth, renames, compression and kills | A quarter of feed 2's captures are rotated in a directory. |
| Feed names survive faults | `feed_names`: an operator moves 12 names among four feeds. |
| Parts survive two lost disks at once. The logs tolerate one, so no fault had tried it. | `parts_lost_on_two_nodes` deletes only the part files. |
| Exact answers for a hot row, a hot column and traffic without repeated links | `--scans`: two streams are permutations of 2^20 links. The dense oracle takes several times as long, so the analysts ask a quarter as often. |
| A collector's own link is slow | `slow_client_link` |

Two new faults change the sequence that each seed draws. `silent_feeds` stays unchecked: with clock skew and a frontier that
may lag, the history allows almost any value.

| Finding | How | Fix |
|---|---|---|
| A leader that was cut off told a collector's second file that it was fenced, from its own stale end of the log. The collector exited, and the packaged one stays down. | Seed 3002, six times in one `partition_from_cluster`. No earlier client had sent two files in one run. | The leader confirms its leadership first. |
| `--follow` sent later files before one that had been compressed under a second ago. Nothing was lost, but windows had other packets. | Seeds 3101, 3104 and 3106 | The queue waits for that file. Withholding the whole listing instead would starve a directory that rotates faster than once a second. |
| An unreadable followed file only warned | Reading the warnings | It is one of `unknown_losses`, recorded under an alias of the failure so that a restart does not repeat it. Exiting was rejected: the restart meets the same file, while rotation deletes the later ones. |
| A secret was printed after `fchmod` had failed; a failed save of the credentials was never retried | The same | An error; a retry at each poll |
| Two IPFIX sessions of one host shared templates. `sectionOffset` and `dataLinkFrameType` were ignored. | Against RFC 7011 and RFC 7133 from memory, then reproduced in unit tests | Keyed by source port; such records are skipped. |
| `tpacket_rcv` reserves a record, and abandons it if it cannot fill the offload header. The reader took its stale bytes for a packet. | Reading `af_packet.c`. Not reproduced: the test passed before the fix on this machine's Linux 7.3. | Records without `TP_STATUS_USER` are skipped. |

The uses of ISA-L's erasure codes and of the five decompressors gave no finding.

Three warnings remain in place of a value that the input does not determine: sFlow samples of both directions count twice
without `--sflow-direction`, an IPFIX exporter that states no rate counts as unsampled, and tunnels count by their outer addresses.

### The upgrade

Six nodes of 0.1.0 with TLS held 80 million packets of `scan`, `flood`, `backbone` and `churn`, and were stopped under load. Of 252
recorded queries, drill-downs, heat maps, exports and histories, 200 had the same bytes after the upgrade, and again after 80 million more packets,
a restart and a lost disk. The 51 with `group` differed only by the `/24` after each address, and the history had its new fields. The changelog
has a step for both.

### Memory of scans on 50 nodes

Runs with relays (`--nodes 50 --scans`, `memory_limit=256MiB`, one worker, seed 3401) violated `bounded_memory` in the rebuild after a
power loss of all nodes. A heap profile showed 263 MB of parsed manifests on one node, and 232 MB of log reads on another. A parsed
entry has a 512-byte tile set, so a manifest takes 34 kB. Every queued scan had parsed all manifests of its range.

| Code | Highest peak of any node, MiB | Recovery after the power loss |
|---|---|---|
| e75070e; 7d47aff with heap profiling and a second power loss | 263; 528 | |
| Inputs of at most 8 MiB of manifests, a sixth of the budget for all, one turn per input | 263 | 29 s |
| One turn per scan, because waiting scans accumulated partial results | 190 | 43 s |

These are single runs at a load average of 20 to 270. The limit allows 3 scans at once with 256 MiB, and over 100 with 8 GiB.
The last run violated `seal_latency` once, with 5.1 s: `at=now` took about 4 s to include the window, which is the publisher's
limit for waiting on its evaluations, and the query then took 0.9 s. That is open. Small scans now also queue behind large ones.

On 8576276, a node of eight reached 297 of 256 MiB with seed 3110, during `only_reserve_free` with a scan collector without the
key. Its cause was not established. Three runs after the bound on pending raw frames peaked at 219 MiB.

### Other runs before the freeze

| Commit | Run | Faults | Result |
|---|---|---|---|
| a686588, 3ffe34f | Seeds 3102, 3105, 3107, 3109, 3110 and 3112, of which three with scans | 246 | All held |
| a686588 with a part index of 8 kB, so that closed files are always unloaded | Seed 3301, scans | 49 | All held |
| 7d47aff | Seed 702: slow disks, links and processors, and pauses | 22 | All held |
| 7d47aff | Seed 105 with the faults of 0.1.0: 8 nodes on one core, which other work shared | 8 | `recovery` violated after `kill_safe_node`; rebuilds took 116 s |

UBSan found an offset from a null pointer in a new prefetch. After that fix, ASan and UBSan passed 1,005 C++ and 185 Python tests on 3ffe34f.

## Found on `3d4ce7f` and not fixed

`test_two_lost_disks_need_a_forced_takeover` failed in one run of the suite on a loaded machine, and one of 24 repeats did not finish in 100 s. In the
failure, node 0 seems to have stopped first, so that the publisher's last segment was complete only on the two disks that the test then erased.
After the forced takeover, the publisher retried that segment forever. A frontier can be recomputed from the feeds' logs, so it should skip it.
