# Manifests whose parts are lost

## Problem

`recover` reads only segments. A manifest has three copies, and a group needs k of k+2 parts, so a log can survive without its parts.
An independent tester (a model) showed this with two procedures of the runbook. Both still reproduced after host-aware placement:

| Procedure | Result |
|---|---|
| `--accept-data-loss` without two of three hosts, two nodes each | Degraded with 19.3 MiB left to repair, no node safe to stop, a node still draining after 60 s |
| `--restore` of five volume snapshots taken 0.7 s apart | Exit code 0, 500 for 5 of the 17 restored windows, degraded with 11.8 MiB left to repair |

## Decision

A lost frame is treated like a record that is corrupt in all copies: its windows get 500 `data_loss`, and nothing is deleted.
Background work stops waiting for it.

| Who waited | Now |
|---|---|
| The auditor, and through it `healthy`, `safe_to_stop` and `drained` | Every lossy procedure records a truncation, which counts as the operator's acceptance for the frames below it. A group must also have been unreadable while every node answered: otherwise three stopped draining nodes would count as drained. Each such visit decides anew. |
| The tile rebuild, which retried `kDataLoss` without end | It skips that scan and continues with the older ones. A query of the skipped windows reads the log again, so a read error that passes costs only time. |

The first version changed only the auditor, and had three defects. A test showed each:

- Nodes reported a running rebuild for good. That delays every planned tile move, and so a drain, by 3.5 minutes (`kPreparationTimeout` plus
  `kRecoveryTimeout`), and it suspends load balancing and overload detection. With the skip, the whole system test, including recovery and drain, takes 11 s.
- A node counted as drained while it held the remaining parts of a lost group. Removing it would have lost a group that a returning disk can still complete. They are now copied first.
- A group stayed accepted after its parts had returned, so a later outage of three holders went unreported.

## Rejected, by reasoning

| Option | Why not |
|---|---|
| Raise the floor past the last lost frame, as after a gap between segments | It turns 500 into 410, but nodes delete the parts below a floor. One lost frame at the end of a restored log would delete the whole history. |
| Cut the log before the first lost frame | Right for staggered snapshots, where the loss is a suffix. After the loss of two hosts it discards every whole frame behind the first split one. |
| Accept a loss without the answers of dead, draining nodes, if the group is unreadable even with the parts that its manifest names on them | Repair may have relocated other parts to them, so `drained` could be wrong. |

## An acceptance is stored, and ends

At first a truncation accepted every loss below it, and the lost frames were known only in the leader's memory. Both were wrong. After a complete restore, I deleted
the parts of four of six nodes, and the cluster became `healthy`. And a new leader needed every node's answer again, so a dead node was never drained.

The head now has two lists. `acceptable` begins as everything below the truncation, and each frame that a visit finds readable leaves it. `confirmed` has those that were unreadable when all nodes answered. The cluster is not
`healthy` until etcd has both. A single flag for "the first survey has ended" would not tell a later leader which frames it had found.

After the loss of 3 of 100 disks, lost and intact frames alternate, so I had planned one etcd key per range. Instead each list is cut at 128 ranges, `acceptable` by joining the rest and `confirmed` by dropping it. Beyond
the 128th lost range, a new leader therefore behaves as before. A later loss now needs its own acceptance, so `recover --accept-data-loss` always gives one. A rebuild of etcd forgets the lists, and needs that option again.

## The live view passes a loss

One lost frame made every open window that contains it 500, and stopped every follower for good. A restore of summaries did the same with 410, because a silent feed's newest window stays below its floor.
Both are now one case. A log's tail has its confirmed losses, and the frontier has one range per feed that covers them and any floor that retention cannot have set.

| Who | Behaviour |
|---|---|
| `at`, `index=open` | List a feed whose window overlaps that range in `missing_feeds`. The range is in the frontier, so `at=TIME` keeps its cut. |
| Any other query, and a selection of only such feeds | 410 instead of 500, so histories and the publisher skip the window as an expired one. Exports and drill-downs still get 500. |
| `follow` | Returns the windows before the first lost one, then 410 with the cursor behind the loss. A new cursor skips an open window that is already incomplete. |

Only confirmed losses count. `acceptable` would have answered sooner, but it covers a whole log until the audit has visited it, and would have hidden a later loss.

`recover` itself still lists no frames: an inventory with all part ids exceeds its limit of 1 GiB at about 1 TB per disk. The status lists them as `lost_ranges` before the cluster becomes `healthy`.
