# A node of 256 MiB reached 283 MiB under faults

- **Found by** the promise check at `54f5b81`: `--random-faults 40 --seed 12 --scans --set memory_limit=256MiB`, on 8 shared cores. One run; every other promise held.
- **Symptom:** `bounded_memory` was violated once, on one node, with `peak_bytes=297009152`.
- **Causes.** A run with heap profiles peaked at 242 MiB, so the violation itself was not reproduced. At that peak, 83 MiB were decoded parts:
  a scan for a few tiles decodes whole parts, for its whole range at once. Another 48 MiB were decoded responses. The code also showed
  that timed-out requests stayed queued for a stalled peer, up to 256 MiB per connection.
- **Fixes.** Parts are decoded in series within the scan capacity. Large decodes [wait for memory](bug-k5-memory-limit.md#on-a-loaded-machine).
  A timed-out request leaves the queue, and a connection is not read while its unsent responses exceed an eighth of the budget.
- **Unit tests:** `PartScannerTest.FewTilesOfLargePartsAreDecodedInBoundedSeries`, `RpcTest.TimedOutRequestsLeaveTheQueueOfAStalledPeer`.
- **Result.** One run of the same command with these fixes, on four processors, peaked at 229 MiB and held `bounded_memory` and `recovery` (64 s at most).
  One seal probe took 8.1 s, after `partition_halves`; every other promise held. The violation never repeated before the fixes either, so one run is weak evidence.
- **Still open.** With the fixes for a [paused peer](bug-paused-peer-exceeds-memory-limit.md), a run on three heavily shared processors peaked at 218 MiB,
  but got no further than the 18th of 40 faults, a power loss of all nodes. `test_small_nodes_stay_within_their_memory_limit_under_faults` is therefore expected to fail at times.
- **Recovery.** Another run, on six heavily shared processors, held `bounded_memory` through 29 faults and then violated `recovery`: its processors were
  saturated, rebuilds took up to 584 s, and level 27 stayed unanswered. No fix was tried.
  The same run violated `recovery` after 24 faults without the [longer wait of jobs](bug-large-batches-stall-small-node.md), beside a test suite.
  Before the fixes for a paused peer, it did so after 39 faults, and also violated `seal_latency` five times, with up to 34 s. The loads differed, so
  it is not known whether those fixes slowed the rebuilds.
- **Later runs.** One run after `ce49d53`, and one with [withdrawn changes](bug-queries-starve-rebuilds.md#repeated-reads), each peaked at 221 MiB.
  They ended at a violation of `recovery`, after 28 and 29 of the 40 faults.
