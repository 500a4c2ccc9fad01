# Joint quorums for the credential and feed name tables

## Problem

Without etcd, a node trusts its table while half of "the nodes" confirm it, and a revocation is complete on a
majority. The two quorums must intersect while the nodes change. Four fixes in a row
([lease](bugs/bug-k18-revoked-token.md), [draining](bugs/bug-draining-node-defeats-revocation.md),
[added node](bugs/bug-added-node-defeats-revocation.md), [replaced hosts](bugs/bug-replaced-hosts-block-revocation.md)) ended with one
voter set per node in etcd, and three expected failures remained: removed nodes that still ran accepted a revoked token,
and a dead node's outdated set blocked revocations after a replacement or a recovery. The cause was that nobody could
change the set of a node that did not run.

## Options

| Option | Result |
|---|---|
| One set per node (0.3.0) | The three failures above |
| One set in the table, replaced at once | The simulation finds a revoked token that works, at seed 2 |
| A lease from etcd only | Not built. About 200 lines less, but authenticated ingest stops 10 s into an etcd outage. |
| **A list of sets in the table** | No violation in 2,000 seeds |

The table has a list of voter sets. A change of the non-draining nodes appends one. A change is complete on a majority of
every set, and an old set is dropped once a majority of it has saved a newer table. `server/table_quorum.h` has the argument.

The first design made a reader need half of *every* set of its table. Writing the argument down showed that only the last
one is used: each later revision either still has that set, or dropped it after a majority of it saved a newer table. Using
only the last set keeps a cluster without etcd serving when an old set is dead. For the same reason each old set is dropped
by itself, so the sets between two changes do not wait for a dead one.

A removed node may be cut off and running, and nothing tells that from a dead one. It therefore stays in the old sets until
`remove-node --confirm-stopped`. Counting it as having saved the table would need fewer confirmations (one of two dead nodes of
three, not both), but needs another stored field; removing it from the old sets does not.

The sets carry etcd's generation id. A recovery, a restored file and a `credentials_file` from another cluster therefore need
no code of their own: the first node sees another generation and starts with one set. A table of 0.1.0 to 0.3.0 has no sets,
which is the same case; that commit also deletes the per-node keys.

## Leases

- They use `CLOCK_BOOTTIME`. With `CLOCK_MONOTONIC`, a host that resumed from suspend still had its lease.
- Only reads through etcd's Raft log renew them. A linearizable read of a paused member can be stale. The poll reads a small key with
  the table's revision, because a transaction with a delete would count as a write of the history guard.
- Found while reading: the wait of a moved feed name began before the broadcast, although peers can renew the old table's lease
  until a majority has the new one. It now begins at the last save.

## Simulation

`tests/server/table_quorum_test.cc` runs the product's quorum code on 7 nodes for 300 simulated seconds per seed, with lost and late messages,
partitions, suspends, crashes, lost and old disks, and membership changes. An earlier exhaustive model had neither time nor disks.
To show that it can fail, each assumption is broken once:

| Defect | First seed with a violation |
|---|---|
| A restarted node responds before it reads etcd | 1 |
| The set is replaced at once | 2 |
| The clock stops in suspend | 2 |
| A stale read renews the lease | 20 |
| A set is dropped on the evidence of a revision from before another append | 97 |
| A removal counts as a stop | 518 |

It models `TableStore`'s calls and does not run them; etcd's commits are atomic in it, and etcd is never lost.

## Size

etcd refuses a value over 1.5 MiB, which about 380 credentials for all 1,024 feeds reached, far below the stated 4,096. Feeds are now
stored as ranges, so 4,096 of those fit. A bitmap would take 172 characters for every credential, or 1.9 MB in all with the other
fields (computed). One key per credential would need paged snapshots and a chunked recovery. Scattered feed lists remain large, so an addition
is refused beyond 1 MiB, which leaves room for the revoked hashes and the voters. A removal is never refused for size.

## Cost

- Each poll is an entry in etcd's Raft log: 2 per node and second, and at most 80 per second in any cluster.
- A drain takes 2 s longer while a node is unresponsive, because it reconfigures the voters before it returns.
- As before, a node that is cut off from the writer and etcd accepts a revoked token for up to 10 s after the 200. Waiting for that
  would make every revocation take 10 s while any node is down.
