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


## Which surviving records can reveal it

The argument above says "an append writes nothing else". That holds until the acknowledgement, but not afterward. I listed every durable write that can follow record r:

| Write | Evidence? |
|---|---|
| The third copy | Yes. The takeover adopts it. |
| `commit_end` in etcd; the header of a later segment | Yes, both used already |
| The watermark in the publisher's next record | **Yes, and it was unused:** the publisher logged a warning after the feed had resumed. |
| The parts of r | No. They are written before r, so the power loss leaves them too. |
| Spilled layers | No. They are not synced, and a start discards them. |
| The collector's progress, a follower's cursor | Outside the cluster, and absent at the takeover. A cursor [is checked](../cursor-frontier-ids.md) when it returns. |

A feed's takeover that has no unrestarted member of every quorum now reads the publisher's tail, and raises `commit_end` to the watermark of the same epoch. That covers every
batch that a stored frontier has published, also during an outage of etcd, whose commit end is then as old as the outage. The test stops etcd, publishes a window, and restores the feed's
segments; without the change the feed resumed silently. Waiting for the publisher without a limit would let its lost disks stop every feed, so the takeover continues after 3 s.
**Cost:** after a restart of all nodes, feeds resume after the publisher's log instead of with it. A failover with running members is unchanged.

**The rest is indistinguishable.** Let t be the time of r's acknowledgement, and S the durable state of all disks and etcd just before r was appended. In run 1, the cluster crashes after t and before any of the
first three writes, or their disks are rolled back too; the copies of r are then rolled back. In run 2, the power fails at S. Every durable byte that can depend on r's commit is in the table, so both runs restart from
equal bytes and without a process that remembers r. A deterministic or randomized takeover thus has the same outcomes in both. Run 2 must resume without an operator, so run 1 does too. Only a write before t to a disk
that is not rolled back separates them, and that is a larger quorum. `test_snapshots_from_just_before_a_crash_are_detected` is run 1, and stays an expected failure.

## A second reading

Another model checked the argument and looked for evidence outside the bytes.

| Evidence | Verdict |
|---|---|
| A file's inode, birth time or change time | Reveals a copy by `cp`, which `recover` uses. A block snapshot restores them too. |
| The time since the last write | A long power loss has the same. |
| The boot id | A rollback and a power loss both reboot. A crash of the process does not, but neither does restoring its volume. |
| A counter in a TPM | Not rolled back with the disk, but a write before each acknowledgement takes milliseconds, and wears it out. |
| A running collector | Used already: each frame names the sequence up to which it was acknowledged, and gets a gap error. |

The argument holds for snapshots below the file system. No design separates those two runs without a larger quorum.
