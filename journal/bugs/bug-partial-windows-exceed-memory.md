# Partial level-20 windows were never spilled

Found by an independent tester (a model). One node of 512 MiB with 64 scan feeds reached 854 MiB without a query, and then refused queries forever.

- **Cause.** An evaluation pinned one plain layer for each end of each feed's range, with `force_reserve`.
- **Fix.** Those layers are spilled as whole windows are (`Compactor::pin_layer`), and a node reads a bounded number at once.
  A cut whose spill indexes alone exceed a third of the budget gets 413.
- **Test.** `TileServiceTest.OpenWindowsOfManyFeedsStayWithinTheBudget`.
- **Result.** All queries are answered, with a peak of 421 MiB.
- **Cost.** Spill writes for such cuts. A spilled partial window is not cached for the next query.
