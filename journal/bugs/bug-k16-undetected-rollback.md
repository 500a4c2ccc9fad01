# Rolled-back disks that look like a crash

- **Found by** reading the takeover's rule. It is only partly fixable.
- **Detected:** a copy of a stopped node. A restart fences every copy, so a segment on it is either complete or absent, and a
  takeover counts an absent copy as lost. `recover` now also counts a disk as missing if the cluster has seen a later process of
  its node (`RecoveryPlanTest.OldCopyOfADiskIsMissingAndItsInventoryFileIsOutdated`), and the node then awaits repair.
- **Detected:** copies of running nodes that are older than the `commit_end` that the leader stores in etcd's head in the background.
  The log then waits for the current disks or a forced takeover. **Cost:** up to 11 etcd writes per second, and a new field of the head.
- **Detected:** a corrupt last write of a single node, by a sync marker after each append. **Cost:** one more page write per append, on one node only.
  Earlier releases read the marker as the end of the records, so the format version is unchanged.
- **Tests:** `tests/system/test_log_end_damage.py`. The corruption cases fail without the fix. The rollback was an expected failure before.
- **Detected:** copies from just before SIGTERM. The node used to exit at once. It now ends its epochs, so that nothing more commits, and
  stores each `commit_end` that is behind. The nodes of a stopping cluster thus exit at different times, so a stopping node commits no placement.
  `test_snapshots_from_just_before_a_stop_are_detected` fails without the fix. **Cost:** a stop takes one etcd read and write, or 2 s if etcd hangs.
- **Not detectable:** such copies if they are newer than `commit_end`, or if etcd is restored with them.

Take two runs. In the first, members A and B store and acknowledge record r, which has not reached C, and then both disks
return to their state just before r. In the second, all three crash just before r arrives. An append writes nothing else, so every
disk and etcd hold the same bytes in both runs. The second is an ordinary power loss, after which the log must resume; no rule can
refuse only the first.

Telling them apart needs a further durable write elsewhere before each acknowledgement: waiting for all three copies, which stops
ingest during any fault, or writing to etcd, which stops it without etcd.
Both would violate other promises.

The argument shows that some interval remains, not that it must be as long as it is. Its length follows from the limit of
about 11 etcd writes per second. If etcd is restored too,
every byte of the cluster equals an earlier state, from which a power loss must be recoverable.
