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

## On a loaded machine

The script still reached 198 to 211 MiB of 192. A temporary build wrote jemalloc's heap profile and the reservations by caller at each new peak.

| Resident at a peak | Fix | Test |
|---|---|---|
| 48 MiB of frames that scans had read, without a reservation | A scan gets their size from the segment index, reserves it, and holds one large frame at a time | `TileServiceTest.ScanReservesOneLargeFrameBeforeItReads` |
| A split of 35 MiB and a round of 25 MiB, both forced | `reserve_for_job`: large jobs wait, and only one exceeds the budget | `ConcurrencyTest.OnlyOneLargeJobExceedsTheMemoryBudget` |
| 48 MiB of built frames, charged only during their append | They are charged until they are freed | `RawFrameTest.LargeFrameIsChargedUntilItIsFreed` |
| 27 to 30 MiB of received RPC bodies | A node's large request is reserved first. The read of a large record is hedged after 5 s instead of 150 ms. | `RpcTest.LargeRequestOfANodeIsChargedUntilItsResponse`; none for the hedge |
| From the code: frames kept for queued scans | At most 4% of the budget | `ScanReaderTest.AdjacentScansReadTheirCommonFrameOnce` |

With two copies of the script on the same four processors, a first version that only made jobs wait peaked at 182, 186, 194 and 199 MiB. The allocator's
monitor took the reservation of a waiting job for allocated memory, and lowered its own charge by as much. With that corrected and the other
fixes, the peaks were 167, 172, 175 and 178 MiB.

**Cost.** Those runs took 27 to 31 s instead of 23 to 26 s. Without free memory, a large job waits 2 s, or as long as another one runs.
The sum of all bounds is still not proven to fit.

## Review of those waits

| Defect | Fix | Test |
|---|---|---|
| While a query's own layers filled the budget, each of its scans waited 2 s. `OpenWindowsOfManyFeedsStayWithinTheBudget` took 44 s. | For 10 s after a timeout, jobs do not wait for the memory that stayed in use. The test takes 6 s. | `ConcurrencyTest.LargeJobsDoNotWaitAgainForMemoryThatStayedInUse` |
| A job that was blocked by a disk or a peer could block all large jobs without a limit | No job waits longer than 10 s | `ConcurrencyTest.BlockedLargeJobsDelayOthersOnlyForTheMaximumWaitTime` |
| Partly received requests filled the budget, and each further one stopped their connection for 0.5 s. `InterleavedFragmentsOfManyPrincipalsArriveIntact` took 13 s. | After a timeout, no request waits until one fits. The test takes 0.2 s. | None asserts this |

Skipping every wait after one timeout let the script reach 209 MiB. With these fixes, three runs peaked at 176, 179 and 207 MiB, so **the bug is still open.**
Without them, two runs peaked at 163 and 178 MiB. The skipped waits may thus be the cause; the peak of 207 MiB was not profiled.
`test_largest_batches_stay_within_the_smallest_memory_limit` is expected to fail at times. It failed in one of nine runs, at 193 MiB.
In alternating runs it peaked at 168 to 180 MiB with these fixes, and at 162 to 181 MiB without them.

## Repairs

Profiles of peaks of 197 to 214 MiB showed two frames that repairs had read beside a frame's build. Those reads now
[reserve memory](bug-paused-peer-exceeds-memory-limit.md). Beside builds and tests on the same processors, five runs peaked at 198, 196, 170, 184 and 182 MiB.
With 10 MiB more headroom, they peaked at 193, 181, 181, 177 and 187 MiB, so **the bug is still open.** Those peaks were not profiled. A suspect is that a replica
reads each leader's append after 0.5 s, even without memory.

## Appends

A profile of a peak of 212 MiB confirmed that suspect: three appends of 28 MiB were read beside a batch and its build. Close to `memory_limit`, a request of over an eighth of
the budget now waits up to 2 s more (`RpcTest.LargestRequestOfANodeWaitsLongerCloseToTheMemoryLimit`). Three runs then peaked at 184, 168 and 181 MiB.
The wait is bounded, so **the bug is still open.**

**Cost.** A leader can replace a replica that waits this long.

## Slow processors

On two processors, four runs of the test peaked at 168 to 179 MiB. With two copies on one processor, eight runs peaked at 171 to 196 MiB, and two of them reached 192 MiB.
With heap profiling, which takes memory itself, such a run reached 226 MiB. The largest profiles show a batch of 40 MiB and its build, beside two appends, or an append,
a read of a record and a split. All of those have reservations, whose waits end after 1 to 10 s. No large allocation without one was found.
No fix was tried, because a longer wait [stalled other feeds](bug-large-batches-stall-small-node.md). **The bug is still open.**

With the memory arbiter and two clusters on one shared processor, nine runs peaked at 174, 177, 179, 185, 187, 190, 192, 193 and 213 MiB. Three runs of the build before the changes for [scans with bytes](../memory-arbiter.md#scans-with-bytes),
each beside one of those, peaked at 180, 181 and 193 MiB. No fix was tried.
