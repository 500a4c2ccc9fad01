# What shows that audit records are missing

## Problem

An audit file that lost its end looked like a short one, and a stopped node looked like one without records. Both made `/v1/audit` omit records and call itself complete.
The invariant: if an answered record has no reachable copy, the listing says so, and no node is removed with the only copy unless an operator accepts that.

## Options

None but the last was built.

| Option | Verdict |
|---|---|
| Each start counts as a replaced disk | After a restart of all nodes but one, every backup fails. The mark also ends, whereas a loss does not. |
| Store the file's length, or its number of records | Shows that one file shrank, but not whether another has the records. New records hide the difference. |
| The publisher confirms a drain for a stopped node while fewer than a write quorum are down | Exact, but two failed nodes of a large cluster could be removed only with a false loss. A node that returns must also withdraw that confirmation. |
| **Store the key of each origin's last record beside the file and in etcd, and keep keys whose record is absent** | Chosen. Any node can check such a key against the others with the existing comparison, so a statement is never false and needs no state. |

A removal passes the absent keys to the node that handles it, so the statement lasts. `recover` copies the keys from the disks. A node whose disk it lacked has none, and is dispensable only while the stopped nodes cannot be a write quorum.
A first version applied that rule to every node after a rebuild, and three drained nodes then kept the cluster unhealthy. For the same reason it does not apply at feature version 4, where stopped nodes may be of 0.4.0.

The keys are only a lower bound: they can show that a stopped node has an only copy, never that it has none. Listings and backups took them as that proof, and [omitted records](bugs/bug-audit-expected-keys-regressions.md). They now trust only a node's own confirmation.
Two nodes that etcd cannot reach can still store a record, so no freshness rule helps. The only exact rule is the third option above, which [was built later](bugs/bug-backup-fails-beside-nodes-drained-while-down.md) for backups and listings.

## What remains

- A record from an outage of etcd is [on half of the nodes](bugs/bug-audit-holders-removed-after-etcd-outage.md). If all of those fail before the outage ends, their removal is not noticed.
- A rollback of all holders together with etcd equals an earlier state, as [for the logs](bugs/bug-k16-undetected-rollback.md).
- A damaged line before an origin's last record is stated only while a node is unreachable.
