# Rolled-back disks that look like a crash

- **Found by** reading the takeover's rule. It is only partly fixable.
- **Detected:** a copy of a stopped node. A restart fences every copy, so a segment on it is either complete or absent, and a
  takeover counts an absent copy as lost. `recover` now also counts a disk as missing if the cluster has seen a later process of
  its node (`RecoveryPlanTest.OldCopyOfADiskIsMissingAndItsInventoryFileIsOutdated`), and the node then awaits repair.
- **Not detectable:** copies of running nodes on two disks of a group, or on the only one, and damage to the last write of the only one.

Take two runs. In the first, members A and B store and acknowledge record r, which has not reached C, and then both disks
return to their state just before r. In the second, all three crash just before r arrives. An append writes nothing else, so every
disk and etcd hold the same bytes in both runs. The second is an ordinary power loss, after which the log must resume; no rule can
refuse only the first. With one node, a damaged last write has the same bytes as one that a crash tore before its acknowledgement.

Telling them apart needs a further durable write elsewhere before each acknowledgement: waiting for all three copies, which stops
ingest during any fault, or writing to etcd, which stops it without etcd. A second write on the same disk would detect the damaged
last write but no rollback, and doubles the latency of each commit. None was implemented.
