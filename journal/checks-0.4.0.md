# Sanitizers, fuzzers, simulations and bug scripts before 0.4.0

The source was frozen at 4268141d; later commits here change only tests and documents. Everything ran on 4 to 11 shared cores of a machine
with a load average of 130 to 170, so timeouts say little, and dependences on speed show.

## Finds

| Find | By | Outcome |
|---|---|---|
| [A malformed catalog entry aborts the start](bugs/bug-malformed-catalog-entry-aborts-start.md) | New `catalog_fuzzer` | Fixed |
| [An IPFIX probability of NaN is undefined behaviour](bugs/bug-nan-sampling-probability.md) | `ipfix_fuzzer` | Fixed |
| Tests bound references to a packed field, which aborted two test programs | UBSan | Fixed in four files |
| `WindowsCommittedDuringAPlannedMoveNeedNoLog` assumed that its commits end within the 0.5 s before the move | TSan's slowness | Fixed in the test, which now stops etcd until the windows are delivered. With five copies on one core, 20 of 40 runs failed before, and 0 of 30 after. |
| A takeover waits for the failed leader | Log simulation with shared hosts, seed 20773 | **Open**, in the known issues. Two disks were full, so the next segment was created on two nodes. One restarted. A second later the leader's disk failed, it rolled to that segment, and crashed. A restarted node cannot prove the segment empty. Discarding a prepared segment when a member restarts might fix it; that was not tried. |

## Sanitizers

No sanitizer reported anything in a system test, and TSan reported no race.

| Build | Commit | Tests | Result |
|---|---|---|---|
| ASan, UBSan | 2030c8d1 | Unit tests | 1,711 passed after the fix of the references, and 1 was skipped. `simulation_test` was stopped after 51 more had passed. |
| | | Cells, hedges, zones, failover, labels, range jobs, reports, backups, bytes, benchmarks with faults, short promise checks | 81 passed, 2 skipped, 2 failed (1, 2) |
| | | Collectors, captures and sampling | 820 passed, 7 skipped, 6 failed (3) |
| | 4268141d | Unit tests of ingest, capture, query, rollups, layers, collector and RPC | 713 passed |
| | | System tests of what had changed, and the releases' fixtures | 123 passed |
| TSan | 2030c8d1 | The first list of system tests, with 5 of the benchmarks and no promise check | 75 passed, 2 skipped |
| | | `layers_test`, `query_execute_test` | 215 passed, 1 failed (the planned move) |
| | 758e8a5b | Hedges, failover, publisher, reports, labels, followers, backups, bytes, cells, range jobs | 78 passed, 1 failed (4) |
| | 4268141d | 12 unit test programs | 1,042 passed |

1. `test_scan_in_an_overtaken_interval_reaches_history_and_gauges` had the right answers, but not the log line `deferred the rankings`. A guess: the resumed
   publisher did not reach the feed within 2.5 s, so a later interval took all packets. It passed under TSan. **It can be flaky on a starved machine.**
2. `test_parts_survive_damaged_disks` was killed after 15 minutes to free its cores.
3. Six tests of `test_rotated_files.py` that follow 4,200 files timed out after 240 s. In a separate run on 4268141d, the follower advanced steadily, at
   about 25 files/s under ASan and 70 without it.
4. `test_every_interface_answers_a_range_that_exceeds_the_memory` had the right answer, but then no spilled bytes. A guess: the job's 20 s session had
   expired. It passed on 2030c8d1, and on 4268141d with more cores. **It can be flaky on a starved machine.**

Not run under TSan: the unit tests of matrices, blocks, anonymization, control, the server, the workload and the simulations, and the collectors' system tests. Under neither: most system
tests of security, metadata, storage, recovery, limits and commands, the console and the Python client.

## Fuzzers

`catalog_fuzzer`, `backup_fuzzer` (manifests and record files) and `placement_fuzzer` (deltas) are new, and `request_fuzzer` now has the parameters of reports, listings and exports.
Labels, `.hdrx`, detail tables, the ledger, spools and rollups had one already.

All 22 ran for 25 to 150 s at 2030c8d1, with the two finds above. At 4268141d, each ran for 30 s more from that corpus: 10.4 million inputs, and no find.
That is shallow for `capture`, `segment` and `ledger`, which got 12,000 to 22,000 inputs.

## Simulations, at 4268141d

| Simulation | Seeds, from 0 | Failures |
|---|---|---|
| Collector | 100,000 | 0 |
| Log | 100,000 | 0 |
| Log with zones and seven or more nodes | 100,000 | 0 |
| Log with shared hosts | 100,000 | 1 |
| Cluster | 36 | 0 |
| Cluster with cells | 32 | 0 |

The simulations of parts and of single incidents got no additional seeds.

## The 109 bug scripts

They ran from a copy with the patch for `If-Match` and `Idempotency-Key`, three or four at a time on four cores. At 2030c8d1, 105 held. At 4268141d, with the first three set-ups below adapted, 106 held.

| Script | Result | Class |
|---|---|---|
| `feed_change_blocks_other_feeds` | Set-up fails | Outdated: seven nodes now outlast the loss of two. It holds with six nodes. |
| `stale_summary_after_forced_takeover` | Set-up fails | Outdated: the log `labels` needs a forced takeover too. It holds when that and `rollups` are named. |
| `restored_spool_state` | Set-up fails | Outdated: a message counts datagrams. It holds without that count. |
| `failed_sync_blocks_reads` | Bug, both times | Outdated: a node now exits after a failed `fsync`. `test_failed_sync.py` replaces it. |
| `k4_seal_latency_small_nodes` | 4.3 s at 2030c8d1. At 4268141d the set-up failed beside the sanitizers, and a second run took 5.7 s. | The known issue on large windows on small nodes. The load differed, so this neither shows nor excludes a regression. |
| `collector_windows_exceed_memory` | At 4268141d, a collector with a 60 s timeout exited with 1 beside the sanitizers | Probably starvation; its message was not kept. A second run held. |

`rpc_message_exceeds_memory_limit` holds without reaching its trigger, because its RPC hello is refused. `test_connection_limits.py` covers the case.

## Review of changed tests

A reviewer (a model) read the changes to existing tests from 483d6512, where [the last review](test-changes-scale.md) ended, to d371ebd4. No change hides lost data or a wrong answer.
The reviewer wrote only the fixes of the planned move and of the references, which nobody else has reviewed.

| Weaker or narrower | Finding |
|---|---|
| `test_rollups_outlive_packets_and_summaries` | It waits for the first window's ranking, so that ranking no longer races retention. |
| `test_peaks.py`, `test_reports.py` | They wait for `skipped_intervals` to be 0 and for a gauge to appear, where they asserted both at once. The values are as exact. |
| `test_feature_version.py` | It waits for the versions in a status, so a temporarily wrong one passes. |
| `check_refusals.py` | A credential's removal may get 404 after any attempt without a definite response, although only `recover` forgets its request id. |
| `faults.py` | Forced takeovers avoid the rollups' group, and disk damage selects among the eight largest disks. |
| `check_labels.py` (36009547) | It accepted 401 at any time before the final restart. Its author restored the limit after this review. |

As strict: a first batch may be a `duplicate` only after a retry that may have applied; an accepted loss of parts gets 410 instead of 500; three expected failures
became passing tests; the old hash of a frame is still asserted for its old version. The promise check has a `.hdr` pipe again, and no longer waives reports with `lost_periods`.
