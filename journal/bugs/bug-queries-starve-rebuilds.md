# Tile rebuilds took minutes on small nodes under query load

- **Found by** the promise check: `--seed=12 --random-faults=40 --scans --set memory_limit=256MiB` violated `recovery` in
  [three runs](bug-small-node-exceeds-memory-under-faults.md).
- **Symptom.** Rebuilds took up to 584 s. Meanwhile `level=27&index=open` got 503, because each evaluation exceeded 5 s and was superseded.

A temporary build recorded the workers' processor time by job, and each step of a load.

| Cause | Fix | Test |
|---|---|---|
| A rebuild shared the background class, 2% of saturated workers, with the publisher | After 5 s it runs as a query of the shared principal | `TileServiceTest.LongRebuildGetsThePriorityOfQueries` |
| A small node rebuilds in level-20 scans. They had the queue and cache of partial windows, where one scan runs at a time. | They use those of large scans | `TileServiceTest.SmallNodeQueuesRebuildsApartFromPartialWindows` |
| After one query, the publisher evaluated its level every 2.5 s for up to a minute. Its evaluations took 47 to 50 processor seconds per minute. | After a round of over 1.5 s, demand lasts 1.5 to 3 s. They then took about half as much. | `PublisherStateTest.OnlySlowRoundsShortenTheDemandOfPastQueries` |
| A small receiver evicted its planned tiles and copied them again, 111 million links in three minutes | It spills them instead | `LayerStoreTest.OpenWindowOfPlannedTilesIsKeptUntilThePlanEnds` |

**Result,** in one run each on six processors of a busy machine. The recovery from `bit_flips+full_disk_one` took 50 instead of 402 s, and the failover
of `old_disk` 49 instead of 185 s. Another round took 110 instead of 33 s, so the variance is large. With only the first and last fix, a run violated `recovery` after 19 faults.

**Still open.** With all four fixes, the check held `bounded_memory` (227 MiB) but violated `seal_latency` twice (8.8 and 18 s), and `recovery` after 33 faults.
Rebuilds still took up to 237 s, because each move scans two level-27 windows per feed on saturated processors. The wait that timed out was for a level-17 export:
one node refused it 100 times for lack of an evaluation slot, while it ran one evaluation of the same credential. A level-27 drill-down had begun there
8 s earlier. Whether that one held its slots throughout was not examined. By `FairSemaphore::can_grant`, a principal that holds 3 or more of a small node's
8 slots gets no further one. That is [fixed](bug-large-evaluation-blocks-small-ones.md).

**Cost.** On saturated workers, a long rebuild has the share of 32 analysts, so other queries are slower until it ends. For 30 s after a slow round,
a level that analysts request less often than every 1.5 s is evaluated on demand. On nodes below about 430 MiB, a level-20 window from the log queues with larger scans.

## Repeated reads

After `ce49d53`, the check ran on five saturated processors of a busy machine. It held `bounded_memory` (221 MiB) and `seal_latency`, and violated `recovery` after 28 faults.
A temporary build then logged every read and scan. Rebuilds progress steadily: they keep their layers across moves and cancelled evaluations, and outpace ingest.
About half of all reads are for analysts' queries, and each owner repeats a scan once the owners' positions differ by more than the scanner's cache.

| Discarded work | Attempt |
|---|---|
| `Compactor::can_pin_layer` reclaims a third of the budget. On a small node, that empties the scan caches and drops open windows. | It spared both, and counted those caches as free |
| A load reads a window again if another load has read and merged it since the plan | A finished read completed the equal steps of all running loads |
| A layer that spills on arrival starts no merge | It started one |

**Result.** Each attempt had a unit test that failed without it. After the loss of one of six nodes of 192 MiB, the others scanned 71, 71 and 83 million packets instead of 76, 87 and 95,
in the same time, and peaked 3 to 11 MiB higher. The check held `bounded_memory` (221 MiB), but violated `seal_latency` once (7.0 s) and `recovery` after 29 faults.
The attempts restored no promise and took memory, so **they were withdrawn, and the bug is still open:** `test_small_nodes_recover_within_120_seconds_under_faults`.

**Not tried.** That last fault was a partition that marked three nodes down for 5 s. They rejoined without a restart, but got no tiles during the next two minutes, while the other three rebuilt all of theirs.
`kRecoveryTimeout` in `rebalancer.cc` delays moves by up to three minutes during a rebuild. Returning tiles at once to a node that still has their layers could avoid such a rebuild.
