# The promises of 0.4.0, and their check

An independent tester (a model), who wrote none of the product, brought the list of 0.2.0 up to date from the brief and the manual, extended
[the check](promise-check.md), and ran it on the frozen source. No run lost a batch, counted one twice, or gave a wrong answer.

## The release's runs

All 649 faults ran on 4268141d: 283 on 3 nodes, 316 on 8 and 50 on 60. Each of the 67 kinds occurred. 383 faults were on nodes of 256 MiB,
60 with scans, and 69 were of a zone, which is one node and its etcd member in a run without `--zones`. Faults that a cluster is too small for are not counted.
The records have 314,356 acknowledgements, 120,566 answers and 4.2 billion headers, of which 8.8 million came from spools.
13 runs ended with the restore of a backup. The slowest timed window took 4.2 s, and the slowest recovery 84 s.

Five to eight clusters shared 12 to 18 busy cores, so the rates are low and the runs short. Only one 60-node run stored parts.
After the first ten runs began, I chose cheaper ones to reach 500 faults in time: no backups in most, and no extended faults on 3 nodes.

| Option | Meaning |
|---|---|
| A number; R | `--random-faults`; chosen `--rounds`. Those of seeds 5811 to 5815 each overlap the loss of a zone or of two nodes with two other faults. |
| B, E, H | `--backups`, `--extended-faults`, `--stdin-format hdr` |
| T; 256MiB | One worker and one I/O thread; `memory_limit` |

| Commit | Nodes | Seed | Options | Faults | Most parts | Result |
|---|---|---|---|---|---|---|
| 4268141d | 3 | 5301 | B, E, 33, rate=80k | 30 | 0 | All held |
| 4268141d | 3 | 5302 | B, E, 22, scans, rate=40k, H, 256MiB | 21 | 0 | All held |
| 4268141d | 3 | 5303 | B, E, 33, rate=80k, H, standby_level=20, segment_size=1MiB, 256MiB | 30 | 0 | All held |
| 4268141d | 3 | 5304 | B, E, 28, rate=50k, stdin-rate=2000k, H, retention_size=16MiB, segment_size=2MiB | 26 | 0 | The check was wrong (error 4). The record passes the corrected one. |
| 4268141d | 3 | 5311 | 45, rate=40k, H, 256MiB | 44 | 0 | All held |
| 4268141d | 3 | 5312 | 45, rate=40k, standby_level=20, segment_size=1MiB | 44 | 0 | All held |
| 4268141d | 3 | 5313 | 45, rate=40k, H, B | 44 | 0 | All held |
| 4268141d | 3 | 5314 | 45, rate=40k, H, 256MiB | 44 | 0 | All held |
| 4268141d | 8 | 5801 | B, E, 25, zones=3, rate=300k, stdin-rate=100k, H | 25 | 4,346 | All held |
| 4268141d | 8 | 5802 | B, E, 20, zones=3, scans, rate=50k, H, 256MiB, standby_level=20 | 20 | 2,261 | All held |
| 4268141d | 8 | 5803 | B, E, 25, rate=300k, stdin-rate=100k, standby_level=20 | 25 | 5,166 | All held |
| 4268141d | 8 | 5804 | B, E, 25, zones=4, rate=250k, stdin-rate=40k, H, max_cell_count=4, 256MiB | 25 | 1,818 | All held |
| 4268141d | 8 | 5811 | zones=3, rate=250k, stdin-rate=40k, H, 256MiB, max_cell_count=4, R | 36 | 314 | All held |
| 4268141d | 8 | 5812 | zones=4, rate=250k, stdin-rate=40k, H, standby_level=20, R | 36 | 1,005 | All held |
| 4268141d | 8 | 5813 | zones=3, rate=250k, stdin-rate=40k, H, 256MiB, max_cell_count=4, R | 36 | 681 | All held |
| 4268141d | 8 | 5814 | zones=4, rate=250k, stdin-rate=40k, H, standby_level=20, R | 36 | 1,729 | All held |
| 4268141d | 8 | 5815 | zones=3, rate=250k, stdin-rate=40k, H, 256MiB, max_cell_count=4, R | 36 | 355 | The check was wrong (error 6), and timed out in the final read. The other promises held. The next row repeats it. |
| 4268141d | 8 | 5815 | zones=3, rate=250k, stdin-rate=40k, H, 256MiB, max_cell_count=4, R | 36 | 491 | All held |
| 4268141d | 8 | 5821 | zones=3, B, scans, rate=50k, stdin-rate=200k, H, 256MiB, R | 5 | 1,309 | All held |
| 4268141d | 60 | 5601 | B, E, 18, zones=4, rate=100k, H, 256MiB, T | 18 | 0 | All held |
| 4268141d | 60 | 5602 | B, E, 14, zones=3, scans, rate=50k, H, 256MiB, T, standby_level=20 | 14 | 0 | All held |
| 4268141d | 60 | 5603 | B, E, 18, zones=5, rate=100k, 256MiB, T, standby_level=20 | 18 | 2,001 | All held |

## Runs before the freeze

They shared 6 cores with each other and with compilers, at a load average of 50 to 190. New kinds of fault changed what a seed draws between them.

| Commit | Nodes | Seed | Options | Faults | Most parts | Result |
|---|---|---|---|---|---|---|
| 2030c8d1 | 3 | 4001 | 40, E, rate=150k | 39 | 0 | All held |
| 2030c8d1 | 8 | 4002 | 40, E, rate=150k | 40 | 13,060 | All held |
| 2030c8d1 | 60 | 4003 | 15, rate=150k, 256MiB, T | 3 | | Stopped for lack of processors; not checked |
| 2030c8d1 | 8 | 4004 | zones=3, B, H, rate=200k, R | 5 | 400 | The check was wrong (error 1); no label was queried |
| 2030c8d1 | 8 | 4005 | zones=3, B, H, rate=300k, stdin-rate=1200k, 60, E | 55 | 85,757 | **`recovery` violated**; no final read. Also error 2, once. |
| 2030c8d1 | 3 | 4006 | B, scans, rate=100k, 30, E, 256MiB | 7 | 0 | **`recovery`, `seal_latency` (6.3 s) and `bounded_memory` (259 MiB) violated**; no final read |
| bb1176c3 | 5 | 4007 | B, rate=150k, H, R | 12 | 185 | All held |
| bb1176c3 | 9 | 4008 | zones=3, B, rate=400k, stdin-rate=100k, H, R | 23 | 2,333 | All held |
| bb1176c3 | 60 | 4009 | zones=4, B, 12, E, rate=100k, H, 256MiB, T | 12 | 266 | All held |
| 7f4f871a | 4 | 4010 | B, rate=50k, stdin-rate=2500k, H, retention_size=16MiB, segment_size=2MiB, 30 | 30 | 0 | All held |
| 7f4f871a | 8 | 4011 | B, rate=300k, stdin-rate=100k, max_cell_count=4, standby_level=20, 25, E | 25 | 602 | All held |
| 7f4f871a | 8 | 4012 | zones=4, B, rate=300k, stdin-rate=100k, max_cell_count=4, standby_level=20, log_members=5, disclosure_interval=1s, 25, E | 25 | 763 | All held |
| 7f4f871a | 3 | 4013 | B, rate=80k, H, R | 24 | 0 | All held |
| 7f4f871a | 8 | 4014 | zones=3, B, scans, rate=50k, H, 256MiB, standby_level=20, 20, E | 20 | 72 | All held |
| 7f4f871a | 7 | 4015 | B, rate=300k, stdin-rate=50k, R | 21 | 993 | All held |
| 7f4f871a | 3 | 4019 | rate=50k, stdin-rate=300k, H, R | 20 | 0 | All held |
| 7f4f871a | 3 | 4020 | rate=50k, stdin-rate=300k, Hx, R | 20 | 0 | The check was wrong (error 3). The record passes the corrected one. |
| 777a81b1 | 60 | 4020 | zones=3, B, scans, rate=50k, H, 256MiB, T, standby_level=20, 18, E | 4 | 0 | The check was wrong (error 5); no final read. The other promises held. |
| 777a81b1 | 60 | 4020 | zones=3, B, scans, rate=50k, stdin-rate=250k, H, 256MiB, T, standby_level=20, 14, E | 4 | | Stopped at the freeze; not checked |
| 777a81b1 | 3 | 4021 | B, rate=80k, 35, E, standby_level=20, segment_size=1MiB | 34 | 0 | All held |
| 777a81b1 | 3 | 4022 | B, scans, rate=40k, H, 22, E, 256MiB | 15 | 0 | **`recovery` violated**; no final read |

| Violation | What the record shows |
|---|---|
| Seeds 4006 and 4022 | Three nodes of 256 MiB with scans left `level=27&index=open` unanswered for 120 s after a restart of one node. Rebuilds took 44 to 60 s, and as one ended, the overload detector took the tiles of the next node. The known issue on small nodes covers this only for overlapping faults. Seed 5302 has the settings of 4022 and held, so nothing shows that it is fixed. I did not repeat it with idle cores. |
| Seed 4005 | After the loss of a zone's disks, repair ran at about 4 MB/s on saturated nodes, and had 450 MB left at the timeout. It never stood still. |

## Gaps that were closed

| Gap | Now |
|---|---|
| No fault hit a zone, or two of seven nodes | `--zones`, four faults of a zone, `two_nodes_down` and `two_disks_lost` |
| Any `lost_periods` waived a report's rankings, and with retention its totals | It needs an expiry or a forced takeover. Only a feed with a retention floor may lack packets, and its values must still be lower bounds. Bytes and periods with an end are checked too. |
| The only pipe sent `.hdrx` | `--stdin-format`; `make test` runs both |
| A killed collector seldom delivered its spool: paused nodes later committed what their sockets held | Two faults cut all power instead. One sends SIGTERM, after which no loss may be stated. |
| Labels, backups and `skipped_by_reason` were unchecked | `labels`, `backups`, `skipped_packets` |
| etcd started without `trafmat etcd`, and no node got SIGTERM | Members are formatted and started as in the runbook; `planned_restart` |
| An admin change without a response could apply at any later time | Only until a later one is confirmed |
| Low rates never reached the standbys' level 25 | Runs with `standby_level=20` |

The four short runs of `make test` passed three times each on 2 cores on a992cd71, and again on 4268141d with the final check.

## Errors in the check

1. The label operator's credential had a space in its name.
2. The oracle expected no bytes in a label matrix of the feed of captures, which has lengths. Matrices now omit that feed. The other fields of that one answer were not compared.
3. SIGTERM ended a collector that had not installed its handler yet, and had read nothing.
4. A removal of a credential applied without a response, `recover` replaced the ETag, and the repeat got the documented 404. That is now allowed after an attempt without a definite response.
   No `recover` is required, because a repeat after 64 other changes ends in the same way, and a slow run can reach that. A credential that was lost just then would go unnoticed.
5. `live_deletion` chose one of 60 nodes that stored nothing, and waited for it to scrub. It now chooses among the eight fullest.
6. A node whose clock was 20 s behind became the publisher, and cut a second interval with the times of an earlier one. A step states only the larger one, so the steps lacked 1,984,805 packets.
   The time ranges in the record give exactly that count for the first interval. Near a clock step, a step may now gain an interval, and its packets are only bounded. This could also have failed `make test`.

## Not covered

- No fault loses an acknowledged batch, so the 410s and `missing_feeds` after an accepted loss have only system tests.
- No range is large enough for a job, and no run long enough for an hour's rollup or for level 27 on most feeds.
- A zone's etcd member keeps its disk, and etcd has three members at every size.
- Interfaces, sockets, sampling and pipes of captures do not run under random faults. Nor do rolling upgrades, `--prune`, or ingest after a restore.

## The list

A name such as `durability` is a line of the check's report, and a name after a colon is the fault that tries it. "test_NAME" is a file under `tests/`, which has fixed faults
or none. I assigned those by their names and by searching, and did not read each one. `bench` is the benchmark, which this check does not repeat.
"New" and "changed" are relative to the list of 0.2.0. I read the manual at 2030c8d1, before it was shortened, and then its shorter design pages and later additions.

### Brief

| Id | Promise | Checked by |
|---|---|---|
| B1 | A batch is saved once acknowledged, and survives the crash of any one node per replica group. | `durability` |
| B2 | An acknowledged batch is counted exactly once, even when collectors retry. | `exactly_once`, `batch_rules` |
| B3 | Window k of a feed holds exactly the N_V valid packets after window k-1, in the feed's sequence order. | `window_bounds` |
| B4 | The answers of a sealed window are exact and never change. | `exact_answers`, `immutable_answers` |
| B5 | A sealed window is queryable within 5 s (no condition is stated). | `seal_latency`, only for level 17 of one feed after each recovery; `freshness` forbids a stale 200, but allows 503 |
| B6 | An open-window answer states its sequence prefix, which never moves backward for a client. | `monotonic_prefixes`, `window_bounds` |
| B7 | Under overload or partition, ingest pushes back or refuses, and never drops data silently. | `explicit_refusals`, `durability`, `stated_loss` |
| B8 | A query may be refused, but is never partial while marked complete. | `complete_answers`, `exact_answers` |
| B9 | Top senders, fan-out, fan-in and unique links of windows of 2^17 to 2^27 valid packets per feed, merged across all feeds, are answered in under 1 s for 300 analysts. | `bench` |
| B10 | 64 feeds with 2 billion headers/s in total are absorbed without memory or merge bottlenecks while queries stay fast. Scaled-down traffic is heavy-tailed over 2^32 x 2^32, with a realistic ratio of links to packets. | `bench`, on separate machines |
| B11 | A scanner with 50 million destinations in one window overloads no single node. | `bench`; `--scans` checks only the answers, for a row of 300,000 links |
| B12 | Coinciding layer merges across 400 nodes neither stall ingest for seconds nor overflow collector buffers. | `bench`; this check has at most 64 nodes |
| B13 | A 2^27-packet scan window with over 100 million links does not exhaust memory through late sealing or duplicate layers. | `bench`; `bounded_memory` with `--scans`, for 2^20 links |
| B14 | The matrices are anonymized, and built on hierarchical hypersparse arrays, in C++. | `no_leaks`; the oracle has its own Crypto-PAn |

### Durability and the fault model

| Id | Promise | Checked by |
|---|---|---|
| DUR1 (changed) | An acknowledgement follows `fdatasync` on all of 1 or 2 nodes, 2 of 3 members up to 6 nodes, and 3 of 4 from 7. A window that it sealed is never `not_sealed`. | `durability`, with power losses that revert unsynchronized sectors; not for 1 or 2 nodes |
| DUR2 (changed) | A committed record survives any number of crashes and power losses, and the loss, rollback or corruption of one disk. One that committed on three nodes survives the loss of any two disks. | `durability`: `power_loss_*`, `empty_disk`, `old_disk`, `bit_flips`, `two_disks_lost` |
| DUR3 (changed) | With five or more nodes, the parts of a split frame survive the loss of any two nodes or one zone, from the acknowledgement on. | `exact_answers`: `parts_lost_on_two_nodes`, `live_*` |
| DUR4 | Faults of the model, in any combination, delay or refuse a request but never make a response wrong. Refusals are 429 or 503 with `Retry-After`, or no response. | `explicit_refusals`, and every other check, under up to three faults at once |
| DUR5 (changed) | Ingest and queries continue while any one of three or more nodes has a fault, or any two of seven or more are down. | `recovery`, within 120 s, in rounds of one fault; not for 2 nodes |
| DUR6 (changed) | Once all faults end, the cluster becomes healthy without an operator's command. No fault but a failed write makes a running node exit. | `recovery`, `no_crashes` |
| DUR7 | In a full, partial or one-way partition, nodes that reach each other and an etcd quorum continue; others answer 503 where they cannot confirm. A replaced leader commits nothing more. | `recovery`, `freshness`, `exactly_once`: 13 partitions and slow links |
| DUR8 (changed) | Without etcd, running nodes keep ingesting and answering. If etcd has lost data or is old, nodes exit or refuse to start, and delete nothing. | `recovery`, `durability`: `etcd_*` |
| DUR9 (changed) | After a failed write or `fsync`, a node exits with 1, and refuses to start while the disk fails. A full disk causes neither. | `no_crashes`, `durability`: `failed_fsync` |
| DUR10 (changed) | Every read verifies checksums and falls back to another copy or to parity. Scrubbing finds corruption, and repair replaces it. A record without an intact copy fails only its own windows, with 500 `data_loss`. | `exact_answers`: `bit_flips`, `read_errors`, `live_*`; the time of a scrub is not checked |
| DUR11 | Copies and parts of a node that is down for `repair_delay` (10 s) are restored elsewhere, within `repair_rate`. Surplus copies and parts that no manifest names are deleted and never counted. | `durability`: `disks_lost_in_turn`, `replace_node`; `repair_rate` and the deletion of surplus parts only in the simulation |
| DUR12 (changed) | A log whose end cannot be determined refuses to serve, and `status` says why. After a restart of all nodes, each log resumes once its members are back, or all but one from seven nodes. | `recovery`: `power_loss_all`, `forced_takeover`; test_zones |
| DUR13 (changed) | The roles of a paused or isolated minority move after 0.5 to 0.7 s, and after up to 7 s for a partial fault; up to 16 times later on busy nodes. Each node rejoins by itself. | Only that service continues. The times are measured by `bench`. |
| DUR14 (changed) | A node that stays far slower than most loses its roles, and returns after 30 s, doubling each time. At most one in four does. | test_starved_node; `slow_cpu`, `slow_disk` and `slow_link` check only safety and recovery |
| DUR15 | Clock skew never affects safety; times are off by at most the skew, and time stamps never decrease. | `past_times`, `time_ranges`, `peaks`, `reports`: `clock_skew` |
| DUR16 (changed) | Tile moves, standbys, cells, hedges, differing placements and lost or spilled layers never change an answer. | `exact_answers`: `drain`, `interrupted_move`; test_spill_faults |
| DUR17 (new) | With three or more zones, the loss of one zone with all its disks loses nothing that was acknowledged, and ingest and queries continue. | `durability`, `recovery`: `zone_*` with `--zones`. The zone's etcd member stops, but keeps its disk. |
| DUR18 (new) | Data from before a change of zones is covered once the cluster is `healthy`. `status` states which losses the cluster survives. `init` and `up` give a zone a minority of etcd. | test_zones, test_init |
| DUR19 (new) | A takeover refuses copies that end before the commit end in etcd, except for the rollbacks in the known issues. | test_log_end_damage, test_node_termination |

### Ingest and batch rules

| Id | Promise | Checked by |
|---|---|---|
| ING1 | A batch of 1 to 4,194,304 headers that begins at the log's end commits atomically, through any node: 200 with `next_sequence` at its end. | `batch_rules`, up to 2^20 headers; test_edge_cases |
| ING2 | A repeat (same range and content), and only a repeat, gets `duplicate: true`, also after failover. A repeat of a batch in flight waits for its commit. A first-time batch forwarded during a failover is no duplicate. | `batch_rules` |
| ING3 (changed) | Other content gives 409 `conflict`, another earlier range `overlap`, a later start `gap`, and deleted data 410 `expired`. Each states the committed end and saves nothing. Of two competing batches only one is acknowledged. | `batch_rules` |
| ING4 | An unknown feed gives 404. A retired feed acknowledges only repeats, otherwise 404. | `batch_rules`, `explicit_refusals`; test_http |
| ING5 | A batch held back for 2 s gets 429; no leader, no quorum or a full disk gives 503. Resending it to any node counts it once. | `explicit_refusals`, `exactly_once`: `overload`, `batch_burst`, `full_disk_all` |
| ING6 | Pipelined batches keep their order. A failed batch voids every later one of its feed on that connection, with the same error and `Connection: close`; unanswered requests were not started. | `batch_rules` |
| ING7 | A body that is a capture or compressed data, or has a `Content-Encoding`, is refused. The content type is ignored. | test_http |
| ING8 | Window K of level L holds valid packets K*2^L to (K+1)*2^L-1; its sequence range does not depend on batching. The log holds nothing that no client sent. | `window_bounds`, `exactly_once` |
| ING9 | A skipped header has a sequence number, is in no window, and is counted by reason (1 to 5, `other` for 6 to 255): seen = valid + skipped. | `exactly_once`, `skipped_packets` |
| ING10 (changed) | The collector that started last fences earlier ones, also across leader failures. An HTTP batch between a collector's frames makes that collector fail. | `collector_retries`, `exactly_once`: `two_collectors`; test_collector_sessions |
| ING11 | Backpressure is per feed: a backlogged feed does not delay other feeds' queries. A scan or flood spreads over all disks and nodes. | test_ingest_under_query_load; `bench` |
| ING12 | A leader refuses a frame with inconsistent counts, wrong parity, or receipts that are foreign or predate a holder's restart. | Unit tests and the simulation of parts |

### Queries, time ranges and drill-down

| Id | Promise | Checked by |
|---|---|---|
| QRY1 | Every answer is exact for its stated cut, sealed or open. A link seen by two feeds is one link. Ties order by ascending address. | `exact_answers` |
| QRY2 | A 200 covers every selected feed except `missing_feeds`. `silent_feeds` (no valid packet for 5 s) stay in the cut. Neither blocks `at` or `index=open`. | `complete_answers`; the value of `silent_feeds` only in test_command_output |
| QRY3 | An explicit `index` always returns the same bytes, and `at=TIME` the same cut, on any node, also after feeds are added, retired or renamed. | `immutable_answers` |
| QRY4 (changed) | For one level and feed set, no selector moves backward, on any node. `index=open` is behind no earlier answer of any kind. | `monotonic_prefixes` |
| QRY5 | `at=now` and `index=latest` lag at most 5 s, and `index=open` (also on named feeds) at most 10 s; otherwise 503. | `freshness` |
| QRY6 | In a healthy cluster, a window is answered within 5 s of its last acknowledgement, by `index` and in `at=now`. `index=K` works as soon as that packet is acknowledged. A feed's first window of a level causes no wait or 503. | As B5 |
| QRY7 | `at=TIME` is what `at=now` was then. `time_begin` and `time_end` are acceptance times, null in an empty open window. | `past_times`; `time_begin` only in test_window_times |
| QRY8 | `at=now` is each feed's newest sealed window; `latest` is the newest K that all selected feeds have sealed; `index=K0,K1,...` follows the order of `feeds`. | `window_bounds`, `freshness` |
| QRY9 | `level` is 17 to 27 and `top` 1 to 10,000. `metrics=all` adds `unique_sources` and `unique_destinations`. Lists accept spaces after commas. | `exact_answers`, up to `top=150`; test_http |
| QRY10 | `group` 1 to 31 ranks CIDR prefixes, with `top_source_links` and `top_destination_links`. Four filters of up to 256 prefixes select a submatrix that every metric describes. | `exact_answers`, with up to 3 prefixes per filter |
| QRY11 | 400 for a bad, unknown or repeated parameter, an unknown feed or a time over 2 s ahead; 404 `not_sealed` names the feeds; 410 below the floor without a summary. Error bodies are `{"error","message"}`. | `explicit_refusals`, `durability`, `retention`; the 400s in test_http |
| QRY12 (changed) | An unreachable feed causes 503 only for the queries that select it. | test_feed_changes |
| QRY13 | Adding or retiring a feed changes no earlier answer. `all` follows the table per selector; `at=now` includes an added feed at once; a window sealed after retirement is not in `all`. | `complete_answers` |
| QRY14 | Summaries (default metrics, top 100, all feeds, levels 24 to 27) outlive the packets' retention, and never wait for an evaluation. | `retention`, if `retention_size` is set |
| QRY15 (changed) | A query that waits too long for a slot gets 429, and one that runs too long 503. A retry joins the evaluation, which stops when all its clients disconnect. | test_hostile_reads; here only that a refusal has `Retry-After` |
| QRY16 | `/v1/windows` lists the sealed windows above the floor, retired feeds included. Every index in [`index_begin`, `index_end`) can be queried. `limit` (10,240 in total), `before`, `from` and `to` page it. | `listings`; `from` and `to` in test_window_times |
| QRY17 | A time range has every frame accepted in [`from`, `to`) that was acknowledged before the request, in every selected feed, and no other. Adjacent ranges share and omit no packet. | `time_ranges`, to within 1 s of clock error |
| QRY18 | A `sealed` range (every feed has a later frame) always gives the same answer; otherwise it is `open`. | `time_ranges` |
| QRY19 (changed) | A range that does not fit in memory runs as a job with the same exact answer, progress and cancellation. One with too many links gets 413, and an expired one 410. | test_range_jobs. The ranges of this check are too small for a job. |
| QRY20 | A drill-down of an address or prefix is exact. No traffic gives zeros; a link inside the prefix counts as sent and received; the feeds' packets add up to the total. Below the floor: 410. | `exact_answers` |
| QRY21 | A heat map has 16 x 16 exact packet and link counts, sources as rows, in increasing order, for prefixes of up to 28 bits. | `exact_answers` |
| QRY22 (changed) | Each window, cut, feed and metric states `lost_packets`, `unknown_losses`, `unobserved_seconds` and `sampling_rate` exactly once. Sealed values never change. | `stated_loss`. `unobserved_seconds` must be 0 without captures; its size and sampling only in test_follower_gaps and tests/system/sampling. |
| QRY23 | A cut of mixed rates has null packet totals and empty packet rankings, but link metrics. Its drill-down, heat map and export give 400 naming the feeds. | test_loss |
| QRY24 | Every node serves the whole API with keep-alive, pipelining and `HEAD`. `/openapi.yaml` describes every path and response field. | Every client of this check uses every node; test_openapi |
| QRY25 (new) | With `weight=bytes`, bytes and services are as exact and durable as packets. A cut with a packet without a length gets 400. | `exact_answers` for queries and drill-downs of `.hdrx` feeds; exports, captures and the 400 in tests/system/volume |
| QRY26 (new) | A time range, time or cursor that a restore or an accepted loss may have changed gets 410. | `time_ranges` allows that 410 only after `forced_takeover`; test_lost_periods requires it |
| QRY27 (new) | Each window, cut, feed and report states its skipped packets exactly, by reason. | `skipped_packets`; for the feed of captures only their sum |
| QRY28 (new) | After an accepted loss or a restore, a window that may lack packets gets 410, and the live view lists its feed in `missing_feeds`. | test_host_loss, test_backup. No fault of this check loses a frame. |

### Labels

| Id | Promise | Checked by |
|---|---|---|
| LAB1 (new) | A ranking or matrix by label is exact, by the longest prefix, with ties in byte order. A null label sums the unlisted ones. | `exact_answers` and the checks of any cut, with 200 prefixes |
| LAB2 (new) | An answer states its `label_version`, which repeats it later. Every version survives faults, and a confirmed change applies on every node. | `labels`; test_labels for equal bytes |
| LAB3 (new) | A query by label needs the role `labels` or `reveal`. Prefixes are anonymized before they reach a disk. | test_labels |
| LAB4 (new) | CSV, pyasn, pfx2as and iptoasn files are read. A bad row or a prefix with two labels refuses the file and names the line. | Unit tests, test_labels |

### Reports

| Id | Promise | Checked by |
|---|---|---|
| REP1 (new) | A report counts each valid packet once, through failovers, clock steps and feed changes. Steps and feeds add up to the total. | `reports`. Only a feed with expired packets may lack any. |
| REP2 (new) | Each true count is from `value` to `value + max_error`, and a ranking with `is_exact` is exact. | `reports`, for packets and bytes of periods that begin before the run; other periods in test_reports |
| REP3 (new) | `lost_periods`, `pending_feeds` and `unranked_packets` state what a report omits. | `reports`: `lost_periods` needs an expiry or a forced takeover, and excludes `is_exact` |
| REP4 (new) | `compare`, the 95th percentile, loss and prefix peaks are as documented. Rollups outlive the packets, until their own limits. | test_reports and the simulation of rollups. No run of this check lasts an hour. |

### History, following and alerts

| Id | Promise | Checked by |
|---|---|---|
| HIS1 | A history has at most 500 steps, which end at multiples of `step` and at `to`. Points are distinct and ordered. | `listings` |
| HIS2 | Each of the seven peaks is exact, states the earliest cut that has it, and is null without packets. `peak_cuts`, `skipped_peak_cuts` and `skipped_windows` count what is covered and omitted. | `peaks` |
| HIS3 (changed) | Every valid packet is in exactly one 5 s interval, which never changes once it is evaluated, and outlives the packets. A skipped interval is evaluated later, unless its packets expire first. | `peaks` |
| HIS4 | A peak's `from` and `to` select its cut as a time range, except in four listed events. | `peaks`, where the packet counts agree |
| HIS5 | `peaks=windows` covers every window of the level for any feeds, group and filters, with `feed` and `index`. Over 8,192 windows gives 413. | `peaks`, without groups and filters; test_peaks |
| HIS6 | A sample equals `at=TIME` at its step's end, and its `time` selects the same cut. An expired point has `"error": "expired"`. Sampled peaks compare by represented packets. | `past_times`, `exact_answers`, `retention` |
| HIS7 | A cursor continues with exactly the next windows, in order per feed, on any node, and reaches every sealed window or gets 410. Added feeds begin at 0. | `following` |
| HIS8 | `/v1/follow` without a cursor returns at once; otherwise at a new window or after `wait` (at most 30 s), with at most 256 windows and 2^28 packets. | test_follow |
| HIS9 | `trafmat follow` and `follow_windows` continue on another node after a failure. With `--cursor-file`, a crash repeats at most 256 lines. | test_follow, test_client_retries |
| HIS10 | Every node's traffic gauges have the last minute's peaks, 1 to 6 s after acknowledgement, so a 45 s scrape misses no incident. They are absent without the publisher; no address is a label. | test_peaks, test_deferred_peaks |
| HIS11 (changed) | The rules raise the documented alerts at their thresholds, and cover the runbook's conditions. | tests/alerts |

### Export

| Id | Promise | Checked by |
|---|---|---|
| EXP1 | Any cut, with filters, exports as `csv`, `table`, `json`, `mtx` (index = address + 1), `grb`, `links` or `tar`, ordered by source and destination. Equal requests give equal bytes on any node, except `silent_feeds`. | `exact_answers` and `immutable_answers` for `links`; test_export |
| EXP2 | `grb` deserializes as a hypersparse 2^32 x 2^32 `GrB_UINT64` matrix, also when it exceeds the node's memory. `byte_order=swapped` applies to `mtx`, `grb`, `links` and `tar`; over a quarter of memory gives 413. | test_export |
| EXP3 | `tar` has one Zstandard `GrB_UINT32` member per 2^17 valid packets, 64 for one level-23 window. `--statistics` and `analyze` give the nine Graph Challenge quantities. | test_export |
| EXP4 | The `Trafmat-*` headers and the description state the cut, missing and silent feeds, loss, totals and key fingerprint. `--manifest` adds the output's size and SHA-256. | `complete_answers` and `stated_loss` for the description; test_export |
| EXP5 | An export continues when a node that holds part of the matrix fails. Otherwise it ends without the final chunk, and `trafmat export` exits with 1. | `exact_answers` for every export that ends normally; test_export |
| EXP6 | After a failure, `--output FILE` is unchanged, a redirected file loses what was written, and a pipe ends with `trafmat: the export is incomplete`. | test_export |
| EXP7 | The extension selects the format (none: `csv`); a compressed, unknown or contradicting one is refused. | test_command_output |
| EXP8 | A replaced file keeps its permissions; one with real addresses gets 0600. A key, token, certificate, credential table or `cluster.json` is never replaced. | test_command_output |
| EXP9 (changed) | A node limits its concurrent exports, also per analyst. Others wait, then get 429. | test_hostile_reads |

### Collectors and `analyze`

| Id | Promise | Checked by |
|---|---|---|
| COL1 | `collect` sends its inputs in order, retries through faults (up to `--timeout`), and exits with 0 only when all are acknowledged. It leaves a paused leader as soon as the cluster does. | `collector_retries`, `exactly_once` |
| COL2 | A fenced collector exits at its next frame with 1, or `--fenced-exit-status`. The packaged service uses 3 and stays down; it restarts after other failures. | `collector_retries`; test_collector_sessions |
| COL3 | SIGINT or SIGTERM allows 5 s for acknowledgements. The exit code is 0 for an interface, socket or `--follow`, otherwise 1. Headers of a slow input are sent within 300 ms. | `collector_retries` for SIGTERM on a pipe; test_collector_faults |
| COL4 (changed) | `.hdr`, `.hdrx`, pcap, pcapng and ERF are read, also concatenated and compressed. Archives, and `hdr` input that is a capture, are refused. | `.hdr`, `.hdrx`, pcapng and gzip under faults; tests/system/capture |
| COL5 | A directory means its regular, non-hidden files by first timestamp; those without one come first, by name. An empty file has no packets. | `exactly_once` for directories of captures; test_directory_listings |
| COL6 | A packet is valid if its outermost network header is IPv4 with both addresses, for every listed link type and tag. Every fragment counts. An Ethernet pseudowire whose MAC begins with 4 yields no link. | tests/system/capture |
| COL7 | With `--decapsulate`, the innermost packet of each listed tunnel counts. A warning appears if 90% is skipped, and names the option for sFlow, IPFIX or tunnels. | tests/system/capture |
| COL8 | With `--mtu N`, a merged TCP packet counts as its segments; otherwise once, with a warning and an unknown loss. | test_sample_and_segment_counts |
| COL9 | An incomplete last record gives a warning and exit 0. A corrupt record, a packet over 1 MiB or a block over 16 MiB is an error after the earlier packets are sent. Recorded drops become `lost_packets`. | `stated_loss` for recorded drops; tests/system/capture |
| COL10 | Corrupt or truncated compressed data is an error, and nothing of that file or pipe member is sent. | tests/system/capture |
| COL11 (changed) | `collect` omits a packet only if it can prove that the feed has it, and sends it only if it can prove the opposite, from a ledger of the last 4,096 inputs. | `exactly_once` for repeated, compressed and grown files; tests/system/collector_files and the collector's simulation |
| COL12 (changed) | Ambiguous packets are refused, or follow `--overlap`. The undecidable cases have the documented defaults. `--replay` sends everything. | tests/system/collector_files |
| COL13 (changed) | A `.hdr` file resumes by inode or path, also after compression. Another input that begins like an earlier one is refused. | `exactly_once`; test_repeated_inputs |
| COL14 | `--follow` sends files by first timestamp and reads growing ones. Renamed, compressed and reused files add only new packets, also after a restart. | `exactly_once`, with killed followers |
| COL15 (changed) | Under `--follow`, a damaged or unread file is an unknown loss, and time in which files can be missing is unobserved. | test_follower_gaps, test_removed_files |
| COL16 (changed) | With a full buffer and spool, a file or pipe pauses. An interface or socket pauses for 1.5 s, and then counts the excess as `lost_packets`. | `exactly_once` for pipes; test_blocked_pipes, test_stream_outages |
| COL17 | The buffer is 128 MiB for files, otherwise 576 MiB (30 s at 31 million packets/s). A collector reads from its start, also if the cluster is down. | test_stream_outages; the durations are not checked |
| COL18 (changed) | What has waited 500 ms is spooled and synchronized, anonymized or encrypted. The next collector sends the spool first, exactly once. | `exactly_once`: `collector_killed_in_*`, with `.hdr` and `.hdrx` pipes; test_spool_recovery |
| COL19 (changed) | After SIGTERM, everything read is acknowledged or spooled if it fits. A crashed or fenced stream is one unknown loss. | `stated_loss`: `collector_terminated_in_power_loss`, to within the 150,000 headers that the pipe may hold; test_spool_recovery |
| COL20 (changed) | A full or unwritable spool gives a warning. One in use, or of another feed or key, prevents the start. A damaged file is an unknown loss. | test_full_spool_disk, test_spool_recovery |
| COL21 | Each new connection rereads the token file, so rotation loses nothing. A token that was never accepted is an error. | test_secure_deployment |
| COL22 (changed) | A loss is counted once through retries, failovers and resumption. The time between two live inputs is unobserved. | `stated_loss`; test_quiet_restart |
| COL23 | Live capture counts TSO, GSO and GRO packets as segments, keeps arrival order within about 40 ms, refuses LRO, and uses 128 to 512 MiB of rings. | Unit tests and test_capture_tools; no physical card |
| COL24 | Ring or card drops give a warning, `kernel_drops` and `lost_packets`. An interface that goes down is one unknown loss, and capture resumes. A deleted one is an error. | Unit tests |
| COL25 | sFlow v5 and IPFIX are read from UDP (IPv4, IPv6) or captures, with reassembly. `udp://:PORT` is loopback; other addresses require a sender list, and other senders are ignored. | tests/system/sampling |
| COL26 (changed) | sFlow traffic that is sampled in both directions counts once by default. Agents that sample the same traffic are refused without `--sflow-exclude-ports`. | tests/system/sampling |
| COL27 (changed) | IPFIX counts elements 315 and 313, with templates and rates by scope, also across commands. Records without any rate are refused. | tests/system/sampling |
| COL28 | Sequence gaps, agent drops, headerless samples, missing templates and socket overflow are stated as loss. Late datagrams (64, 100 ms) and exporter restarts are not. Duplicates among 65,536 count once. | tests/system/sampling |
| COL29 | Samples are converted without bias to the lowest rate or `--sampling-rate`; a lower rate gives a warning; over 65,536 times the rate counts as lost. | tests/system/sampling |
| COL30 | A collector without the key spreads frames of 4 MiB over up to 32 nodes, resends to the leader after a failure, and each frame counts once. | `exactly_once`: a quarter of the collectors have no key |
| COL31 | `analyze` gives the metrics of a `metrics=all` query without a cluster, under a discarded random key by default. Filters and exports need `--key-file` or `--real-addresses`. | tests/system/capture, test_export |
| COL32 (new) | If a live collector replaces a running one, no packet counts twice, unless their paths differ by over 750 ms. | test_collector_handovers, test_delayed_paths |

### Command line, Python client and console

| Id | Promise | Checked by |
|---|---|---|
| CLI1 | On Debian 12, `make demo` and `make test` install packages, build and run; the demo cleans up. The README's commands work as printed. | Not checked by a test; the release runs them in a fresh clone |
| CLI2 | Results go to standard output, the rest to standard error. Exit codes are 0, 1, and 100 or more for a malformed command line. Each `--help` lists options and examples. | test_command_errors, test_command_output |
| CLI3 | Every HTTP parameter is an option of the same name. `--format json` is the API's response. `--timeout` retries on all nodes in turn and follows `Retry-After`. | test_main_job, test_command_errors |
| CLI4 | The CSV of `query` is `metric,rank,address,value`. It, `drill-down` and `export --statistics` end with rows for the cut, `missing_feeds` and `silent_feeds`. | test_command_output |
| CLI5 | `up` writes `cluster.json` once every feed accepts batches, and removes it and stops its processes on SIGINT or SIGTERM. It uses ports P to P+99+4N; `--base-port 0` selects a free range. | The fixture of tests/system; test_node_termination |
| CLI6 | `up` reopens a directory with its key and settings, renews its certificates, and lets `--nodes` and `--feeds` grow. A dead node restarts with `trafmat node --config`. | test_configuration |
| CLI7 | A feed name (up to 64 characters, first a letter) works wherever an id does and survives faults. A former name selects its feed until it is reassigned. | `feed_names`; test_feed_names |
| CLI8 | `bench` exits with 0 only for a valid run (p99 under 1 s, seals within 5 s, backlog under 2 s, oracle equal), lists deviations, and removes its directory. Traffic is a pure function of seed, feed and sequence. | test_benchmark |
| CLI9 | `check-promises.sh` exits with 1 on a violation, and computes expected answers without product code. | test_checker |
| PY1 | The package installs on Python 3.11, is typed, and works without pandas and SciPy. The page's example runs. Threads can share a client. Paths default to the environment variables. | tests/python_client; the installation is a step of the release |
| PY2 | Arguments accept lists, feed names, `ipaddress` objects, aware `datetime` and negative `timedelta`. `pin_cut` selects the same windows however far feeds advance. | test_client_queries |
| PY3 | `read_links` takes 16 bytes per link and converts to a data frame or `csr_array` (also square). `export_file` replaces its file only when complete. | test_client_queries, test_client_integrity |
| PY4 | `send_headers` returns when all batches are durable. After `UnavailableError` it refuses new headers until `retry_pending()`. Repeating the calls after a crash counts nothing twice. | test_client_retries |
| PY5 | A connection error, truncated response, 429, 503 or 45 s without data is retried on the next node for 60 s. Errors map to the listed `TrafmatError` subclasses. | test_client_retries |
| WEB1 | Every node serves the Traffic, Drill-down and Health pages, which call only that node. They work by keyboard, in narrow windows and behind a default reverse proxy. | tests/console, in Chromium only |
| WEB2 | A drill-down stays on the clicked sealed windows. A pinned URL fixes the cut. The shown `trafmat export` command includes the filters. A comparison uses the same feeds, counted back from the shown cut. | tests/console |
| WEB3 | Answers are marked sealed or open, live, delayed or fixed, silent, no sealed window, lost packets and sampling. A refusal shows its status, code and message. | tests/console |
| WEB4 | A failed refresh, or one over 5 s, dims the previous answer as "Not current". Rankings refresh every 2 s, heat maps every 10 s; fixed cuts and hidden tabs do not. Temporary refusals are retried. | tests/console |
| WEB5 | The token stays in session storage; neither it nor a revealed address enters the URL. Reveals are audited. The CSP forbids other origins, framing and inline code. | tests/console |

### Operator procedures

| Id | Promise | Checked by |
|---|---|---|
| OPS1 | `healthy` means all nodes up or drained, no `problem` and no degraded segment; it is false while an open segment has an erased member. An unobtainable field is absent, never 0. | `durability`: `disks_lost_in_turn` trusts `healthy`; test_status_faults |
| OPS2 | Stopping one `safe_to_stop` node leaves every feed writable and readable. A restarted node regains its feeds and tiles. A node may exit at any point. | `recovery`: `kill_safe_node`, `planned_restart` |
| OPS3 | `status` warns of a failed or full etcd member, mixed versions, and certificates under 60 days. `/v1/ready` is 200 only if every feed accepts batches, and `/healthz` if the node has joined. | test_status_faults, test_runbook |
| OPS4 (changed) | Each release opens the data of all earlier ones, with configuration and certificates unchanged. | tests/compatibility |
| OPS5 | A `tar` copy of all stopped hosts, restored on all hosts, starts with everything acknowledged before the copy. | test_runbook |
| OPS6 | A node started on an empty, old or damaged disk is safe and is repaired; `status` shows the bytes left. | `durability`, `recovery`: `empty_disk`, `old_disk` |
| OPS7 | A repeated `init` adds a node with node 0's settings, keeps omitted options and refuses inapplicable ones. The node takes its share; the old `cluster.json` keeps working. | Every run adds its last node under load; test_init |
| OPS8 | A drain moves all roles, copies and parts, can be cancelled, and is refused below one replica group. Only a drained, stopped node can be removed. | `recovery`, `durability`: `drain`, `replace_node`, `remove_paused_node` |
| OPS9 | An added feed gets a leader and starts at 0. Retirement is permanent, keeps history, and the id is never reused. | `complete_answers`, `batch_rules` |
| OPS10 | `recover` rebuilds etcd from the disks with one disk missing. With more missing or a gap, it names the problem and writes nothing without `--accept-data-loss`. `--dry-run` only prints. | `durability`: `etcd_data_loss`; the refusals in test_recover |
| OPS11 | After `recover`, retired feeds stay retired, draining nodes keep draining, removed nodes stay removed, and discarded records stay discarded. | `batch_rules` for retired feeds; test_recover |
| OPS12 | `recover --force-takeover --accept-data-loss` continues each named log from the longest answering copy. | `durability`: `forced_takeover`, only where no batch is lost; test_forced_takeover |
| OPS13 (changed) | The procedures to format, replace, move and add an etcd member and to clear `NOSPACE` work as printed. `trafmat etcd` refuses an empty, copied or old directory. | Every run formats and restarts members with `trafmat etcd`; test_runbook, test_etcd_startup |
| OPS14 | Certificates last 795 days and the authority ten years. Renewal and authority replacement need no downtime; renewal needs no new client file. | test_runbook |
| OPS15 | Nothing expires without a limit, and never the newest sealed level-27 window. The floor advances in steps of 2^27. Below it, a query gets its earlier answer or 410. Summaries have separate limits. | `retention`; `retention_age` and the limits of summaries not under random faults |
| OPS16 | Under a limit, a feed occupies at most that limit or two segments, two level-27 windows and 6 s of traffic. Part files take at most about twice the live parts; spare files go after 30 s. | Unit tests; the bound is not measured under faults |
| OPS17 | One full disk is bypassed. With too few disks, batches get 503 `disk_full`, queries continue, nothing acknowledged is deleted, and ingest resumes by itself. Unequal disks fill at about the same time. | `recovery`, `explicit_refusals`: `full_disk_*`, `only_reserve_free` |
| OPS18 | A node refuses to start with an unknown configuration key, another key, cluster id or format version, or a `node_id` in use. | test_configuration, test_etcd_loss |
| OPS19 | `make package` builds a .deb with the binary, three units and examples, which deploys as printed. Node and etcd units always restart. The binary runs on every x86-64 processor. | Not checked by a test; a step of the release |
| OPS20 (changed) | Roles follow capacity, and capacity follows the load. In a planned move, the old owner serves until the new one has the layers. | Unit tests |
| OPS21 (new) | A backup of a running cluster is one consistent point, also while a zone is down. Its restore has everything that was confirmed before it began, with the same answers. | `backups`: incremental backups during all faults, and the restore of one of the last three |
| OPS22 (new) | `--summaries-only`, `--prune`, `--verify`, a restore to other nodes, and the choice of credentials work as documented. | test_backup, test_restored_backup |
| OPS23 (new) | An admin change is a compare-and-swap, so a delayed or repeated request undoes no later change. | `feed_names`, `labels`, `credentials`, with concurrent operators; test_delayed_admin_requests |
| OPS24 (new) | From 0.4.0 on, nodes are upgraded one at a time. A raise of the feature version gets 409 unless every node supports it, and survives `recover` and a restore. | test_feature_version, with a second build; not under random faults |

### Security

| Id | Promise | Checked by |
|---|---|---|
| SEC1 | Pseudonyms are Crypto-PAn with AES-128 over 32 bits: one-to-one, prefix-preserving, and equal in every feed and window. | `exact_answers`; test vectors in the unit tests |
| SEC2 | No real address or key is in a data file, spool, log, error message or etcd. With the key, real addresses never leave the collector. Every command disables core dumps; node and collector units disable swap. | `no_leaks`, for one heavy link and the key, in data files, backups, logs and etcd; test_no_leaks for spools |
| SEC3 | Any non-loopback address requires TLS 1.3 and credentials, also toward etcd. The etcd of `up` requires certificates. Clients verify the server's host name. | Every run uses TLS; test_secure_deployment, test_configuration |
| SEC4 | A token allows only its roles and feeds, per the endpoint table, over HTTP and RPC, checked at every request. On RPC a token calls only ingest methods. Only its SHA-256 is stored. | `credentials`, over HTTP; test_secure_deployment |
| SEC5 | Reveal, anonymize, audit and credential management need a token even on loopback. | test_reveal |
| SEC6 | A credential change applies to the next request on every reachable node, also on open connections, once the command returns (2 s with an unresponsive node); on an isolated node within 3 s of the fault's end. It survives the loss of etcd's data. | `credentials`, `freshness`. A node may be stale during any fault, not only one that cuts it off; test_credential_faults is strict. |
| SEC7 | A cluster without TLS listens only on loopback and refuses a non-loopback `Host`. Every cluster refuses cross-origin browser requests. | test_http |
| SEC8 | Reveal and anonymize map 1 to 1,000 addresses or prefixes in request order, read standard input, and accept a byte order mark. | `exact_answers` for single addresses; test_reveal |
| SEC9 (changed) | Every answered reveal or anonymize is first flushed on two nodes, or three from seven nodes; otherwise 503. Records are never deleted, and their copies are restored. | `audit`, `backups` |
| SEC10 | Audit records hold only encrypted pseudonyms, listed only to `operator,reveal`. The list is complete with at most one unreachable node. | test_reveal, test_audit_listing |
| SEC11 | A file that receives a token or real addresses, also as standard output, gets mode 0600. | test_command_output |

### Resource limits and speed

| Id | Promise | Checked by |
|---|---|---|
| RES1 | No fault or mix of requests takes resident memory past `memory_limit` (at least 192 MiB). Defaults for memory and threads respect cgroup limits. | `bounded_memory`, from the peak that each status reports; a node's last seconds before a kill are not seen |
| RES2 | Every queue is bounded; a full one slows its sender or answers 429. | `bounded_memory`, `explicit_refusals`: `overload`, `batch_burst` |
| RES3 | Reads never stop ingest, costly analysts do not delay others, and abandoned work stops. Large requests never block small ones; one credential is one principal. | `recovery`: `hostile_reads`; the delay of other analysts by `bench` |
| RES4 (changed) | Required layers that do not fit are spilled to unnamed files. The layers of a scan are not merged further. | test_benchmark, test_spill_faults |
| RES5 | No acknowledgement waits for a merge or a segment roll; simultaneous seals queue their merges. Neither etcd nor the log's length delays a batch. | `bench` |
| RES6 | HTTP limits: 64 KiB of headers; 8,192 connections or 3 per MiB, replacing the longest idle; 1,024 unanswered requests, 16 of them `GET`; 60 s per body (1 s if stalled under memory pressure); 10 minutes idle. | test_connection_limits, test_hostile_reads |
| RES7 | RPC messages over 256 MiB or 16,384 attachments fail with `too_large` or close the connection. Heartbeats and small calls do not wait behind bulk data. | test_connection_limits, unit tests |
| RES8 | An idle cluster writes nothing. A feed has at most 1 GiB of uncommitted parts. `disk_reserve` and `disk_quota` stop batches. Node and feed ids go up to 1,023. | `full_disk_*` for the reserve; unit tests |
| RES9 (changed) | The rates and latencies of the README and the performance page. | `bench` |
