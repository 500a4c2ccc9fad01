# Review of the test changes for cells, bytes, reports and long ranges

A reviewer (a model) who wrote none of these changes read the diff of existing tests, the benchmark, the guarantees and the known issues from 2d2e39ac to 483d6512,
and commits 987a8a97, 902419d9 and 06b12dbb. Nothing was built or run. New tests that replace none were not reviewed.

No change hides lost data or a wrong answer, and no validity rule or promise is weaker.

## Weaker

| Change | Finding |
|---|---|
| `PlacementOfABusyClusterSettles` (fff9c702) | Seed 0, with 400 nodes, passed with the default settings. It now passes only without cells, and is an expected failure with them. This is a regression that widens a known issue, and no busy 400-node cluster with cells is shown to settle. |
| The known issue on failovers (5b2557b9) | It dropped the delays at 85 and 90% load (up to 13 s) and on saturated processors (8.5 s with refusals; 20 to 40 s for resizing and rolling restarts), although nothing above 73% was measured again. It also omitted the query delay of a paused publisher, [1.5 to 2.2 s](failover-under-load.md). |
| The known issue on nodes of 256 MiB | The peak fell from 283 to 236 MiB, but [the runs behind that](memory-arbiter.md) did not finish their faults. The expected failure is unchanged. |
| The promise check's inputs | Feeds 1 and 3 send `.hdrx`. Feed 3 is the only pipe, so no `.hdr` pipe runs under its faults. The checks themselves are stricter. |

## Changed behaviour, asserted as strictly

| Test | Change |
|---|---|
| `CutGoesToTheOwnersOfItsTimeWhileTheyHoldIt`, `HedgedEvaluatorTest` | An overloaded node keeps its small windows, and a small cut gets one substitute. New tests assert both sides. The known issue on slow nodes is wider for it: hedges help only cuts of few feeds. |
| `OnlyOneLargeJobExceedsTheMemoryBudget` | Small reads now queue beyond the budget, which `MemoryBudgetTest` asserts. |
| `BatchesOfAFastClientFillBlocks` | A fast client's batches may wait longer, for a second window. The earlier case remains at a lower rate, and slow clients are still not delayed. |
| `HistoryAboveThePacketLimit…`, `test_peaks.py`, `test_openapi.py`, two tests of unknown versions | What was refused is now a feature. Each refusal is asserted where it remains. |
| `NodeWithAWorkerLimit…`, `relay_groups_test.cc`, relayed deliveries and evaluations | Their mechanisms are gone. The replacements have the same cases, and more. |
| `GrowthAndOutagesKeepStandbysValidAndSpread` | Above 32 nodes, standbys spread over a cell only. The test also asserts the cell. |
| `inject_crashes_and_zone_pause` | It crashes holders, because the earlier nodes now hold no parts. The limits on calls were halved. |
| The audit listing | The expected failure became a stricter passing test. |
| 987a8a97 | A truncation with an open writer must still be a loss, and one after the close must be none. |
| 902419d9, 06b12dbb | Two workloads now avoid the documented 750 ms that a successor discards with a stated loss, which `test_delayed_paths.py` asserts. The real bug got a fix and a test. The one skipped header that is now accepted is accounted for in `next_sequence`. |
| `RecoveredFloorTest` | Its set-up now waits for each roll, because the newest closed segment is [kept](../docs/design/replication.md#retention) whatever its size. The bound of 512 KiB is unchanged. It no longer covers a segment that appends enlarge during a roll. |

The benchmark's `max_response_ms` omits the wait for a silent node. It is an additional figure: `max_query_ms` and the validity rules still include that wait.
