# Testers after 0.4.0: what held, and their leads

Three independent testers (models) tried the release, five more the fixes that followed it, and three the fixes of those finds. Each find has a note in [`bugs/`](bugs), or a
[known issue](../docs/known-issues.md). This entry keeps what they suspected and had no time for. Unless a lead says otherwise, it comes from reading and was not run.

| Tester | Finds | What held |
|---|---|---|
| Core | 3 | 1 to 10 nodes with cells and parts under kills, pauses, partitions, empty disks and power losses: no lost or doubled batch, and no wrong answer. The largest recomputed cut had 1.17 billion packets. |
| Clients | 7 | With TLS: 6,135 pipelined batches of two competing senders, 519 windows of pipes under kills, exports under faults, and a real Prometheus |
| Operator | 6 | About 390 faults, 45 rebuilds of etcd and 27 restores; about 9,800 windows equalled an oracle |
| Fixes of clocks and labels | 11 | Two rolling upgrades from the real 0.4.0 under wrong clocks counted each packet once in reports and peaks |
| Fixes of storage and backups | 9 | Mixed releases under erased disks and corrupt bytes, with backups by both and a restore; 289 batches with random `ENOSPC` |
| Fixes of collectors | 10 | Real tcpdump and rsync under restarts of the follower, also alternating with 0.4.0 |
| Fixes of samples, and of the first finds | 12 | IPFIX and sFlow of both directions with restarting exporters, while nodes were killed and paused |
| Fixes of bytes, ports and overload | 2 | 314 rankings by bytes and services, on nodes of 192 MiB and mixed releases; a link with 4.3 billion packets |
| Second fixes of collectors and samples | 16 | 69 rounds of kills and pauses with mixed releases, for a follower, an interface, sFlow and IPFIX |
| Second fixes of storage | 5 | About 160 rebuilds of etcd on 2 to 7 nodes, most under load; five successive outages of a zone |
| The overload control | 2 | 198 exact answers through two reliefs and in a cluster with 0.4.0; no false relief of eight nodes on five cores |

The first testers of the fixes made 44 finds, and the testers of the release 16. Many of the 44 were caused by the fixes, and most of those were in code that infers something from
the input: a table's columns, a sample's direction, an exporter's restart, the overlap of two pipes. A wider inference misreads inputs that the narrow one left alone.
The fixes of those 44 had 11 regressions of their own, 8 of them in the same inferences. The last fixes have had no tester.

## Seen, but not repeated

- After a kill and a restart of all three nodes on overloaded cores, queries got 503 "not the publisher" for 60 s (1 of 39 set-ups).
- In a mixed cluster, a publisher of 0.4.0 did not rejoin for 45 s after a pause (1 of 21 rounds).
- A node of 192 MiB was gone 20 s after a kill and a restart under an address scan (1 of 7 restarts). No log was kept, and the harness is not ruled out.
- A live query that takes over 5 s is refused with "newer windows were published", and each retry selects a new cut (16 times under load; `LiveQuery::follow_frontier`).
- Recovery took 314 s after a power loss of all nodes, on starved cores with scans. Three nodes with 1,024 feeds were not ready after 90 s.
- By reading: `has_room` blocks a relief on three nodes above 53% utilization, and one thread does all TLS handshakes of a mass reconnection.
- Two equal nodes on contended cores overload one of them, in 0.4.0 too.
- Rankings by bytes with `top` above 1,000 do not use the cached marginals, and took 2 to 6 times the CPU time of 0.4.0 (one run).

## Storage and recovery

- `SegmentTransfer::call_target` writes with a fixed timeout, so a takeover over a slow link may never finish.
- The rollback count is only in memory. A node that is cut off with count N misses a takeover if the others restart and reach N again. With count 0, `is_summary_intact` trusts stored summaries until the publisher states the rollback.
- A restored cluster with half of its nodes draining and absent has no majority, so it can add no credential.

## Collectors

- The first live collector of a feed that has an old file states the whole time since that file as unobserved (seen).
- A socket's overflow is both `lost_packets` and an unknown loss if no datagram follows within 100 ms (seen).
- An HTTP batch between a collector's session and the opening of its stream fences it, although no newer collector exists (`select_session`). The manual's command that delivers a spool fences the feed's live collector.
- A spooled batch with a loss and no record is stated again if the collector crashes after its commit (`SpooledSource::read_records`).
- A second invalid file with a reused inode and equal first bytes is only a gap.

## Queries, clients and alerts

- An idle cluster commits no change of `pending_time`, so `pending_feeds` can outlast the feed's return. Late intervals are cut only while no interval is due.
- A job leaves both partial level-20 windows of every feed outside its external sum, so a long range of hundreds of slow feeds is mostly loaded directly.

## Not tried by any of them

Power loss under a spool or of the backup's disk; certificates under faults; five etcd members; nodes with unequal `memory_limit`; retention during a job; interfaces above
150,000 packets/s; VLAN, GRE and Geneve devices; skewed clocks across a collector's failover; and the console after its fixes.

## Changed tests that the testers judged weaker

| Test | Finding | Outcome |
|---|---|---|
| `rollup_simulation_test.cc` | Times before a lost period went unchecked | Tightened |
| `check_loss.py` | The spans of consecutive failed pipes were added, so a gap that was stated twice passed | They count once. Each window still gets the feed's whole limit, and there is no lower bound. |
| `overload_detector_test.cc` | "A slow node that keeps up keeps its roles" passed only because it ended after 5 s: since the second version, any node under a third of the speed is relieved in the end | Split into both cases, one of 120 s. A node of 0.4.0, or one that is late by its disk, is protected for 15 s of a rebuild instead of all of it. |
| `test_late_upload_that_ends_within_a_record_is_a_loss` | No longer requires that no loss is stated while the upload can resume | A new test requires that. A file that is open at the stop is a known issue. |
| `sample_stream_test.cc`, held records | Accepts a stated loss beyond 65,536 of 120,000 records | Kept: the former test accepted records without their lengths |
| `test_view_changes.py` | No assertion on the URL's `at` | That behaviour was the bug. A containing window that is not sealed is untested. |
| `volume_test.cc`, `layer_catalog_test.cc`, `query_service_test.cc`, `test_directory_listings.py` | Expectations are reversed with the design | Kept |

## Testers of the speed work and of the accepted losses

Three independent testers (models) made 16 finds. The new kernels, tile loops, admission and hedges held: about 1,700 recomputed answers under faults and 312 requests with unusual traffic were exact, also in clusters with 0.4.0.
Twelve finds were beside an accepted loss, and one gave wrong bytes after a forced takeover. Their last fixes, and the choice of scanners, have had no tester. Not run:

- Under a flood of small queries, a level-24 query took 9 s, against 3 to 4 s in 0.4.0 (one run).
- `hdrx` batches of the maximum size reached 265 of 256 MiB, against 257 in 0.4.0 (one run).
- A drill-down into a flood of ports often took 11 to 16 CPU seconds instead of 2, perhaps through hedges.
- Shard admission under clock skew; adding or retiring feeds during live batches; stale `accepted_losses` over reused sequence numbers; the loss of the labels' log.
- An intact window beside a loss is answered before a restore, but gets 410 after it.

A second reader found these changed tests weaker: `LateSuccessorsAreNotRelievedInTurn` (a delay of 2 s instead of 10), `NodeThatHasOverAThirdOfTheSpeedOrRecovers...` (a speed of 0.4 instead of 0.35), and the replacements of the tests of the
deleted cooldowns, deferral, throttle and retention watcher. The acceptance of a corrupt record no longer has its limit of 2 s, because CI asserts no timing.

## Testers of the limits, and of the rewrites of repair, handovers and frame times

Three independent testers (models) tried the system as a whole, and six more the fixes that followed.

| Tester | Finds | What held |
|---|---|---|
| Core at its limits | 2, both of memory | 16 billion packets and 96 faults, with saturation, slowed nodes, cells, 200 feeds and skew. All 2,129 recomputed answers were exact, 206 of them above 2^27 packets. |
| Clients | 8, one a silent loss | 127 collectors with TLS under 62 power losses of a spool, rebuilds of etcd and upgrades |
| Operator | 4, one a loss of audit records | 239 faults with five etcd members, 138 power losses of the backup's disk, 30 restores and 40 changes of the release |
| Frame times and rollbacks | 5, all from the fixes | 24 forced takeovers with returning members; 1,400 ranges against their reports |
| Handovers and samples | 9, seven from the fixes | 29 rounds of kills and pauses with both releases |
| Repair and accepted losses | 4, all from the fix | Ordinary repair, and about 40 steps with 0.4.0 |
| Audit records, spools and pauses | 7, five from the fixes | 95 faults with 1,224 reveals and 1,173 listings, also with 0.4.0 |
| Second fixes of collectors and losses | 4, three from the fixes | 50 of 50 counts with the real tcpdump and dumpcap; nine random plans of losses and returns |
| Unequal memory | 3, all incomplete fixes | 406 recomputed answers under faults, with unequal limits and an upgrade |

The rewrites that replaced special cases by one rule had about as many regressions as the special cases had had, and each tester found them within half an hour. A rewrite needs its tester as much as a patch does.

Leads:

- A node that is cut off from one peer is first overloaded, so it is marked down after 12 s instead of 4; its roles move within 2 s. With a one-way fault it rejoins every 15 s.
- Under saturation, the peaks once lagged 75 s without a skipped interval. With 200 feeds on saturated cores, drill-downs of open windows took 21 to over 60 s.
- A history of 33 level-27 windows got 413 on five nodes of 512 MiB.
- If step 4 of a rebuild of etcd is skipped, two old members of five can return as a majority, and split the cluster.
- With one node down, a time range that ends within an accepted loss gets 503 instead of 410. By reading, a file that is copied into a running node may be overwritten.
- A node with an expired certificate is reported as unable to reach etcd. With all expired, the cluster stays `healthy`.
- A second Pin on the console's Labels page drops the pin's marks.
- Large `.hdrx` batches often wait 2 s on an idle node of 192 MiB. By reading, nodes that encode layers for each other could wait for each other's memory, and a supervisor's restart lets a replaced process retake its id.
- The pinned seeds of `log_simulation_test.cc` probably no longer reach their situations, because the checkpoints have grown.
- Not tried: a real memory limit (the machine's cgroup was not ours to change); full disks or retention with an accepted loss; clock steps with retention or with 0.4.0; VLAN, GRE and Geneve devices.

## Testers before release 0.5.0

Three independent testers (models) tried the system as a whole, and the others the fixes that followed. [The promise check](promises-0.5.0.md) and the [release's checks](release-0.5.0.md) have their own entries.

| Tester | Finds | What held |
|---|---|---|
| Core | 5, one a loss by a wrong clock | 68 faults and 10.7 billion packets with retention and jobs; 2,375 recomputed answers, 321 of them above 2^27 packets |
| Clients | 9, seven of them regressions against 0.4.0 | 57 rounds of faults with both releases; 67 collectors with spools; 708 inputs that count as in 0.4.0 |
| Operator | 4 | 50 faults and 15 changes of the release; 213 restarts of nine kinds of collector during the upgrade and the way back |
| Fixes of collectors | 11, eight from the fixes | 30 rotations with the real tcpdump and logrotate |
| Fixes of queries, clients and spools | 6, three from the fixes | 13,087 relative times over 24 restarts with a wrong clock |
| Fixes of storage and clocks | 6, one from the fixes | 349 reveals under faults; 86 prunes under retention |
| Second fixes of collectors | 7, six from the fixes | 2.66 million packets through 41 stops of a follower |
| The last fixes before the freeze | 4, three from the fixes | 16 cases of the earlier testers |
| The fixes after it, in two passes | 3, all from [one fix](bugs/bug-short-file-taken-for-second-capture.md) | Eight cases of `--prune`; no further discard in 237 random continuations |

A first tester of the storage fixes got a checkout without them, by my mistake, and could only read them. Two of its leads were finds of the next one.

The pattern of the earlier passes held: 24 of the 37 finds in fixes were caused by them. Reading a pcap file after `copytruncate` is one more inference from the input, and it had five regressions of its own in two passes.
Looking for what worked in 0.4.0 and fails now was the most productive instruction, with seven finds in code that two passes had already tested.

Leads:

- After all clocks step back by 60 s, a history can show busy steps with `peak_cuts=0` and none skipped (seen).
- By reading, the retention of summaries and rollups uses the clock before it is confirmed; 103 restarts did not hit that.
- After an accepted loss, any degraded segment makes the status advise a forced takeover (seen), and by reading `TrafmatSegmentsUnavailable` keeps firing.
- A rebuild of etcd turns a lost first segment into a retention floor (seen). `recover` refused a disk whose node had restarted without free inodes, on tmpfs.
- An upload is cut at 60 s with only "end of stream". A macvlan's full broadcast queue may be a false loss.
- With `--mtu`, a merged packet of exactly one receiver's MSS without PSH may select the wrong size.
- Not tried: a full backup destination, a real memory limit, VLAN, GRE and Geneve devices (this kernel has none), and inherited audit keys after a rebuild of etcd.

Changed tests that a second reader judged weaker:

| Test | Finding |
|---|---|
| `test_earlier_handshake_is_one_loss_per_run_...` | Its input changed. The former one now gives 28 stated losses instead of 3. |
| `test_record_from_an_etcd_outage_outlasts_its_replicas` | It checks the listing, and no longer removes the holders. |
| `test_smaller_node_refuses_an_earlier_table_...` | Its table has half the size. The former one is an expected failure. |
| `QueriesOfAllNodesShareTheCallsToManyLeaders` | It accepts any one round within 120 s. |
| `RetentionDeletesSegmentsBelowRecordedFloor` | It no longer has a segment above the limit. Those came only by chance, and failed 17 of 492 runs under contention; none of 240 fails now. |
| `test_rollback_caches.py` | It passes if only one node has saved the count. |
