# Exiting after a failed sync

## Problem

After a failed `fdatasync`, a node refused all writes until an operator restarted it, and kept serving reads. One transient
error therefore left the cluster unhealthy for good. The state also needed its own case in the store, the replica, the leadership
probe, the part holders and the repair planner, and had caused bugs in them (failed-disk-repair.md, bugs/bug-failed-sync-blocks-reads.md).

## Decision

The store logs the error and calls `_Exit(1)` on the thread that saw it, before any clean-up. A crash is a fault that every
protocol already handles, so all of those cases are deleted. Retrying the call was not considered: Linux reports the error once.

| What a restart sees | Can it be trusted? |
|---|---|
| The page cache | Segment and part files do not use it. |
| The last write of an unclosed file | Not as found. It can be readable from the device's cache, and the new process's `fdatasync` can succeed without storing it. A takeover would count it as one of two durable copies. Loading therefore writes those pages again, then syncs. Earlier writes were confirmed, and the format marks the first record of each. |
| A footer | Yes. Its records were synced before it, and a file that loses it is scanned. |
| Names | Assumed. ext4 and XFS stop the file system after a failed journal write, and the start syncs the directory. Not tested on a failing device. |

A node with a permanently failed disk must not join at each restart: every audit of it would restart `repair_delay`, and roles
would move to it every 2 s. A sync of a clean directory need not reach the device, so the start writes and syncs a probe file before it contacts etcd.

`ENOSPC` from a write or `fallocate` fails only that operation, as before, and never prevents a start. `ENOSPC` from a sync ends the process, because
data may have been discarded; before, it stopped all writes until a restart. Files are preallocated, so it takes thin provisioning or copy-on-write.

The small files (membership, tables, audit log) still fail only their operation: the first two are written whole at each
attempt. An audit line whose write failed can stay in the page cache and count as a third copy until the host restarts; an exit would not change that.

## Costs

- A start writes up to one more group commit per unclosed file, and one more sync. Not measured.
- A cluster of one or two nodes answers nothing while the node is down. With a permanent failure, it used to answer until the first restart;
  now the operator copies the directory to a working disk.
- `trafmat up` restarts no node, so there the node stays down.
- The log simulation's failed disk now crashes its process, which changes the later schedule of the seeds that draw this fault.
