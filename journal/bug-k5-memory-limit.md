# Resident memory exceeded `memory_limit`

Known from an earlier run; an independent tester (a model) wrote the script. Nodes of 192 MiB reached 221 MiB with the largest batches, and nodes of 256 MiB reached
360 MiB under mixed traffic and faults. A build that recorded the caller of each `force_reserve` showed the causes.

| Cause | Fix | Test |
|---|---|---|
| Open and partial windows | [Open](bug-open-windows-block-ingest.md), [partial](bug-partial-windows-exceed-memory.md) | |
| A frame build took 52 MiB beside an exchange's rounds | A build of over an eighth of the budget waits up to 1 s for memory | `RawFrameTest.LargeBuildWaitsForMemoryInsteadOfExceedingTheBudget` |
| Each of 128 feeds had credit until it had its share of the backlog: 80 MiB instead of 6 | No feed has credit at three times the backlog's share | `DeliveryBacklogTest.ManyFeedsCannotEachAddAWindow` |
| Between a scan's batches, a flood's victim bypassed the encoder's cache. Its reducer decoded 2.3 million entries at once. | A block that one address dominates is combined | `TotalsEncoderTest.LargeColumnBetweenScanBatchesYieldsFewEntries` |

The script now peaks at 183 MiB. The run with faults peaks at 231 MiB, against 328 MiB without the last fix, and its 1,279 answers are exact.
The promise check (`--scans --set memory_limit=256MiB --random-faults 20 --seed 3`, four processors) held every promise. An earlier run on three
missed `recovery`, when a node became [overloaded](bug-k9-overload-detector-suspended.md) during a rebuild.

The remaining calls of `force_reserve` in the tile, evaluation and exploration code have these bounds:

| Memory | Bound |
|---|---|
| Jobs of scans, exchanges, heat maps, drill-downs and exports | One per worker, together about a tenth of the budget |
| A round's messages | A tenth of the budget each way, reserved first; only the oldest evaluation exceeds the budget |
| The index of spilled totals | About a tenth of the budget per evaluation |
| Layers, caches and fragments | Their shares in `TileConfig`, with reclaimers |
| Open frames, steps and delivery queues | 8% of the budget, and the credit |
| Parts and frames being decoded | The semaphores of `scan_memory_fraction`; one larger read runs alone |

These bounds are separate, so their sum is not proven to fit the smallest `memory_limit`.

**Cost.** A large batch can wait 1 s on a small node, and one feed's large backlog can hold back the leader's other feeds.
