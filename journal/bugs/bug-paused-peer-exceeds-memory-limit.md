# The peers of a paused node exceeded `memory_limit`

An independent tester (a model) found peaks of 206 of 192 MiB and 262 of 256 MiB, with scan feeds and one node paused by `SIGSTOP`. That script was lost.
A new one, with three nodes of 192 MiB, eight scan feeds and queries for open windows, reached 215 to 246 MiB. Heap profiles showed:

| Resident at a peak | Fix | Test |
|---|---|---|
| Up to 57 MiB of records, largely read by repairs and takeovers without a reservation | They and scrubs reserve memory first, and stay charged. Small nodes run fewer repairs. | `TransferMemoryTest.*` |
| Frames that waited for credit, and decoded partial windows, about 30 MiB each | Each has three times its weight while the budget is exceeded | |
| Up to 41 MiB of delivered layers | Smaller requests on small nodes. Deliveries wait close to the limit, and evaluations wait for spills. | |
| Jobs that started after a smaller job's timeout | A timeout admits only the same total use. A longer wait was [undone](bug-large-batches-stall-small-node.md). | `TimeoutOfASmallerJobDoesNotSkipTheWaitOfALargerOne` |
| The allocator's monitor lowered its charge by reservations that were not allocated yet | The charge falls slowly, and leaves at least 48 MiB free | `DecayingMaximumTest.*` |

The script then peaked at 174 to 185 MiB. That build also tripled the weight of a rebuild's reads, which was withdrawn after one recovery took 41 instead of 21 s.
Without it, `test_peers_of_a_paused_node_stay_within_the_smallest_memory_limit` peaked at 202 MiB, against 206 MiB before all fixes, in one run each.
**The bug is still open.** That peak was not profiled.

**Cost.** On a node without free memory, repairs and rebuilds are slower, and each read of a takeover can wait 1 s. A node of 192 MiB has 10 MiB less for its work.

**Independent check (a model).** Each test in the table fails with its fix undone. `TransferMemoryTest.RecordsAreChargedUntilTheyAreFreed` was added, because
the others passed without that charge. `DecayingMaximumTest` covers the class, but not its use by the monitor.

## Unreserved reads

Further profiles, of peaks of 194 and 210 MiB, showed 58 and 112 MiB of records read from disk. A log of those reads showed two callers without a reservation.

| Cause | Fix | Test |
|---|---|---|
| Each evaluation of an open cut read the last frame of every feed at once, only for its time. Time ranges did the same. | They read only metadata | `TransferMemoryTest.LookupsOfTimesReadNoPayload` |
| A node charged nothing for the reads that it served to other nodes | It reserves them, waiting up to 1 s | `TransferMemoryTest.ReadForAnotherNodeIsCharged` |

The test then peaked at 164 to 168 MiB in four runs, and is no longer a known issue. The sum of all bounds is still not proven to fit.

**Cost.** A read for another node can wait 1 s. Lookups of times no longer fill the record cache.
