# Eight nodes on one core take over 120 s to recover

Found by the promise check; [tile-rebuild.md](../tile-rebuild.md) has the earlier attempts. Still open.

| Cause | Change | Test |
|---|---|---|
| A handoff failed after 3 s, and the log was scanned instead | It may take 30 s, unless a query waits or the donor is overloaded | `TileServiceTest.PlannedMoveWaitsForABusyDonorInsteadOfRepeatingItsRequest` |
| A scanner forgot a rebuild whose request was queued for 5 s, and scanned again for its tiles | A rebuild lasts while a request is pending | `ScanDemandTest.RebuildLastsWhileItsRequestIsQueued` |

**Result.** With both changes, seed 105 still violated `recovery`, at fault 19 (`slow_disk`, `power_loss_two` and `old_disk` at once).
Two rebuilds finished after 144 s, so they made progress. One seal probe took 5.1 s; every other promise held.

**Cost.** A planned move from a busy node can take longer to start.

The check was not repeated after the [review of the waits for memory](bug-k5-memory-limit.md#review-of-those-waits).
