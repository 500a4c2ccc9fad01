
## Which surviving records can reveal it

The argument above says "an append writes nothing else". That holds until the acknowledgement, but not afterward. I listed every durable write that can follow record r:

| Write | Evidence? |
|---|---|
| The third copy | Yes. The takeover adopts it. |
| `commit_end` in etcd; the header of a later segment | Yes, both used already |
| The watermark in the publisher's next record | **Yes, and it was unused:** the publisher logged a warning after the feed had resumed. |
| The parts of r | No. They are written before r, so the power loss leaves them too. |
| Spilled layers | No. They are not synced, and a start discards them. |
| The collector's progress, a follower's cursor | Outside the cluster, and absent at the takeover. A cursor [is checked](cursor-frontier-ids.md) when it returns. |

A feed's takeover that has no unrestarted member of every quorum now reads the publisher's tail, and raises `commit_end` to the watermark of the same epoch. That covers every
batch that a stored frontier has published, also during an outage of etcd, whose commit end is then as old as the outage. The test stops etcd, publishes a window, and restores the feed's
segments; without the change the feed resumed silently. Waiting for the publisher without a limit would let its lost disks stop every feed, so the takeover continues after 3 s.
**Cost:** after a restart of all nodes, feeds resume after the publisher's log instead of with it. A failover with running members is unchanged.

**The rest is indistinguishable.** Let t be the time of r's acknowledgement, and S the durable state of all disks and etcd just before r was appended. In run 1, the cluster crashes after t and before any of the
first three writes, or their disks are rolled back too; the copies of r are then rolled back. In run 2, the power fails at S. Every durable byte that can depend on r's commit is in the table, so both runs restart from
equal bytes and without a process that remembers r. A deterministic or randomized takeover thus has the same outcomes in both. Run 2 must resume without an operator, so run 1 does too. Only a write before t to a disk
that is not rolled back separates them, and that is a larger quorum. `test_snapshots_from_just_before_a_crash_are_detected` is run 1, and stays an expected failure.
