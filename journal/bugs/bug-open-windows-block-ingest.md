# Open level-20 windows filled the memory, and ingest stopped for good

Found by an independent tester (a model). With 64 scan feeds on five nodes of 192 MiB, every batch got 429 in an idle, healthy cluster.

- **Cause.** Owners held the fragments of each feed's open window, and leaders its whole frames, until the window sealed.
  Sealing needed the batches that were refused. Leaders did not even charge theirs.
- **Fix on the owner.** Fragments have 15% of the budget and a reclaimer. The largest windows lose their layers but keep
  their keys, and are read from the node's parts or the log when they seal. Pending reloads delay the response to the leader.
  Spilling was rejected: the parts are on the disk already, and a slow feed would pin many shared spill files.
- **Fix on the leader.** Open frames are charged and have 8% of the budget. Beyond that the largest fragment is delivered early.
- **Elsewhere.** The indexes of spilled layers were never released, and one large index stopped the spilling of smaller
  layers. They now have a limit, beyond which layers are dropped.
- **Tests.** `SplitFramesMemoryTest.OwnersDropOpenWindowsAndReadThemFromTheirParts`,
  `TileServiceTest.LeaderDeliversOpenWindowsThatExceedItsShareOfMemory`, `CompactorMemoryTest.IndexesOfSpilledLayersDoNotFillTheBudget`.
- **Result.** All 512 batches are acknowledged, with a peak of 120 MiB instead of 220.
- **Cost.** A window that does not fit is decoded twice.
