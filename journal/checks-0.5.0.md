# Sanitizers, fuzzers and simulations before 0.5.0

Everything ran on 4 cores of a machine with a load average of 40 to 180. **No sanitizer reported an error in our code, and TSan reported no race.**
The source was frozen at 53556907. No sanitizer or fuzzer ran on the later fix 22e71b0a.

## Finds

| Find | By | Outcome |
|---|---|---|
| A followed file of under 1 ms was discarded as a second capture, with a stated loss: 6 of 41 files of 30 to 1,500 µs. A regression against 0.4.0. | Promise check, `--rate=30000 --seed=5003` | [Fixed](bugs/bug-short-file-taken-for-second-capture.md) in 22e71b0a |
| The sanitizer builds of the tests did not compile, four tests failed only with a sanitizer or its slowness, and one test's proxy caused a retry | ASan | Tests fixed: bugs/bug-tests-under-sanitizers.md |
| `backup_fuzzer` required a later release's manifest to parse | Fuzzer | Fuzzer fixed |
| Collector seed 307457: "packet 1 is counted twice" | Simulation | **Still fails**, as in 0.4.0. Packets 0 and 1 are identical, and one input has only packet 1. The feed has two, which is right; the checker tells them apart. |
| Collector seed 324826: "packets [76, 89) are missing silently" | Simulation | **Still fails**; it passes in 0.4.0. A file was deleted before its end committed, and the next file's first packet was discarded. The feed states one unknown loss exactly there, but the checker assigns it only to the second file. |
| Load controller seed 200420: "node=397 oscillates" | Simulation | **Still fails.** With 400 nodes and half the default threshold, one node lost 2 tiles once, and its capacity rose 112 s later without a move. |

No checker was changed for these three seeds, and CI runs none of them.

## Sanitizers

"Fast" unit tests are all but the 177 that took 2 s or more in CI.

| Build | Commit | Tests | Result |
|---|---|---|---|
| ASan, UBSan | 7e319f9e | Unit tests: all of capture, collector, block, query, query_volume and server, and the other fast ones without the simulations | 1,900 passed; 4 cases of `AllocationTest` and 2 log tests failed (fixed); 2 starved (1) |
| | | The 68 system test files that had changed since 0.4.0, or test bytes and ports | 611 passed, 13 skipped, 2 failed (tests fixed); stopped at 97% (2) |
| | fadeea6e | Collector faults, and the fixed tests | 13 passed; the proxy's test failed again before its fix |
| | | Promise check: 5 nodes, 12 random faults (1 skipped), backups, port attacks | Passed |
| | db6eb269 | Most system test files that had changed since 7e319f9e | 133 passed, 13 skipped, 1 failed (it counted ASan's memory; fixed) |
| | 53556907 | Fast unit tests and fast simulations of 21 programs | 1,951 passed |
| | | Audit, clock corrections, NetFlow, the small node's labels | 33 passed, 1 skipped |
| TSan | 7e319f9e | Fast unit tests of 16 programs | 1,497 passed, 1 failed (3) |
| | | Live collectors, handovers, pipes, bytes, failover | 80 passed, 1 failed; stopped at 75% (2) |
| | fadeea6e | Promise check: 4 nodes, 6 faults, backups, port attacks | Passed |
| | db6eb269 | Audit, rollbacks, lost segments, labels, following, hedges | 51 passed |
| | 53556907 | Promise check: 4 nodes, 6 random faults | **Failed** with the first find |

The promise checks ignored freshness, seal_latency and bounded_memory, and ran at 30,000 or 60,000 headers/s per feed.

1. `WindowThatSpansTheFailureOfItsHolderIsRebuilt` and `PlannedMoveScansOnlyTheWindowThatSpansIt` timed out after starved nodes were marked down. Both passed at 53556907.
2. About 30 nodes shared the 4 cores. The failure (`test_parts_from_before_the_cells_give_the_same_answers`) left no sanitizer report, and its message was not kept. Two ASan tests, of range jobs
   and of large open frames, were stopped after about 9 minutes; the second's node had reserved 254 MB of a budget of 134 MB, which was not investigated. None of the three was rerun.
3. `SecondFailureDuringARebuildSharesItsRemainingScans` scanned 40 windows, against a limit of 36. It passed 20 of 20 runs of the release build on busy cores. **It may be flaky on a starved machine.**

Not run with a sanitizer: most of the 177 slow unit tests, including the long random simulations; the cluster simulation, which cannot be; tests that need `TRAFMAT_SLOW_TESTS`, so overload
is covered only by starved runs; most system test files that have not changed since 0.4.0; compatibility, the console and the Python client. Not with TSan: the unit tests of matrices, blocks, anonymization and the workload.

## Fuzzers

All 22 ran for 20 s at 7e319f9e (3.6 million inputs), 45 s at 0203f1f0 (18.3 million) and 25 s at 53556907 (8.6 million), on one growing corpus, without a find in the product.
That is shallow for `capture`, `exporter_snapshot`, `ledger` and `segment`, which got 10,000 to 24,000 inputs in the last run.

## Simulations, release build

| Simulation | Seeds at 7e319f9e | At db6eb269 | Failures |
|---|---|---|---|
| Collector | 5,000 | 25,000 | 2 |
| Log; with shared hosts; with zones | 5,000 each | 10,000; 5,000; 5,000 | 0 |
| Each incident of the log | 1,000 | | 0 |
| Parts; with the loss of a host or zone | 3,000; 1,000 | 4,000; none | 0 |
| Cluster; with cells; with one failure; with slow nodes | 6; 6; 4; none | 4; none; none; 3 | 0 |
| Publisher, peaks, handovers, rotated files | 1,000 each | | 0 |
| Failure detector; load controller at the low threshold | 500 each | | 0; 1 |
| Part store | 100 | | 0 |

Seeds began at 200,000 and 300,000, at 100 and 200 for the cluster, at 100 for the part store, and at 0 for handovers and rotated files. The other load, placement and admission
properties, accepted losses and the overload simulation got no additional seeds.

## Changed tests

[A second reader](tester-leads.md#testers-before-release-050) judged the first one weaker.

- `QueriesOfAllNodesShareTheCallsToManyLeaders` repeats its round until one meets the same limit, and `ReadForAnotherNodeReservesOnlyItsResponse` selects a segment of six records. Both fail with the defect injected.
- `serve_proxy` of test_backup_safety.py answers `/healthz` itself.
- Only with a sanitizer: `AllocationTest` and test_label_table_on_smaller_node.py skip their memory comparison, and `STRACE_COMMAND` disables LeakSanitizer.
- `backup_fuzzer` requires the refusal of a later feature version.
