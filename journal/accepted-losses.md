# One record of accepted losses

## Problem

Seven open bugs had one cause. An acceptance was implied by any truncation, was stored only in etcd, described only the end of a segment, and reached readers only for feeds.

## Options

None was measured against another: losses are rare, so the choice was by the number of readers that can be wrong.

| Option | Why not |
|---|---|
| Placeholder records in place of the lost ones | Repair, backups and rebuilds would need no other change. But a placeholder at the end of a log has no checkpoint to resume from, and repair would delete a file that returns. |
| `LogService` returns `kExpired` for an accepted loss | Searches and merges take that error to mean that all earlier records have expired too. `find_first_version` would select a wrong frontier, and the rollups would drop their earlier roots. |
| A new error code | About 15 places compare with `kDataLoss` and need both codes, and only four need the difference. |
| **Explicit ranges in etcd, repeated in headers and manifests** | Chosen. |

## Design

- `StoredSegment::lost_records` has the exact sequence numbers and valid offsets, and `PartLosses` the frames. Only an operator's option sets them.
- The tail states both. `convert_accepted_loss` turns `kDataLoss` into 410 at the readers of the publisher's log, the rollups and the labels.
- Segment headers repeat them as `AcceptedLosses`. The log is degraded until a header has the current value, so `healthy` implies that a rebuild keeps it. The newest header wins, because a union would revive an acceptance whose data has returned.
- A manifest has the same message. A backup skips an accepted range, and the restore leaves an unused segment index there, which the rebuild marks as lost like any other gap.

A first version ended a loss as soon as an audit listed a whole copy. After a restart, a closed file with a corrupt record looks whole until it is read, so each restart erased the acceptance. The leader now reads the lost records first.

## What remains

A backup still begins after a loss that is not accepted. Headers hold 128 ranges of each kind. A rebuild needs a new acceptance of a lost last segment, because it then shortens the log.
