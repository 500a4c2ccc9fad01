# Tying etcd's content to the disks

Several bugs had one cause: a node believed any etcd that had its cluster id, and a running node any etcd at all.
docs/replication.md describes the mechanism that removes it.

## Designs that were rejected

| Design | Why it is not enough |
|---|---|
| A generation that only `recover` changes | An etcd snapshot and a restored backup keep their generation. |
| Each disk saves etcd's revision | Nodes that start first on a restored etcd raise its revision past the saved one. |
| A refused node marks etcd as invalid for all | One host that was left out of a restore would stop the restored cluster. |
| A disk write before each etcd write takes effect | A stalled disk would delay takeovers. |

Branches solve the first two. Because disks save with a delay, a node can still miss the last second of writes. The
replicas' check of their segments covers that, and its result is now recorded in the log's head.

## Costs

None of these was benchmarked. No batch or query uses etcd.

- Each etcd request of a node is a transaction with two more comparisons and one more read; a write has one more put.
- A node rewrites `membership` at most once per second while etcd changes, and at once when the nodes change.
- A start takes up to six more etcd requests, and adds a key of about 50 bytes that only a recovery removes.
- Commands that change feeds or nodes wait for each up node's disk, for at most 2 s.
- The first start of a cluster with TLS takes 3 s longer.
- A new or recovered log waits until half of the nodes are up.
- A node exits when etcd turns out to be restored or rebuilt.
- `membership` has format version 2 (version 1 is still read), and inventories version 5.

## Limits

- A disk that was last used by 0.2.0 or earlier, or whose `membership` is damaged, has no saved state. Only its segments can object.
- A host that is installed again, with a new etcd, while all other nodes are off, still creates a cluster. Nothing that it
  can reach shows the earlier one. The other nodes then refuse that etcd.
