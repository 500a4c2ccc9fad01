# The end of a recovered log that only one disk has

A tester (a model) stopped three nodes in turn under load, rebuilt etcd, and lost the disk that had stopped last. Acknowledged windows were then unreadable in 6 of 6 runs,
because the rebuild had closed a segment at an unacknowledged record of that disk. Only the last option below was built; the others were rejected by reasoning.

| Option | Result |
|---|---|
| Cut the log at its second-longest copy | Loses acknowledged records if another disk is a snapshot of its node's last process, which recovery cannot recognize. |
| Let `recover` copy the records | It has only inventories of the other hosts' disks. |
| Leave the segments open, and let the takeover skip one silent member | An old disk and a late start of the longest copy's node would lose acknowledged records. |
| Leave them open, and need the longest copy or all members | Chosen. It uses the existing takeover and formats. |

The head's `commit_end` is the end of the second-longest copy, or that of the longest if the rebuild lacked a disk. The members have an incarnation that no process has, and
the first has the longest copy. A node of 0.4.0 treats them as restarted members, and waits for all of them.

Recovery records the truncation of the publisher's log at the longest end. A takeover that ends below it records another, because the publisher recognizes a truncation by its end.

Not covered: where the write quorum is three, an end on two disks is closed, and has two copies until repair.
