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

## Complete copies

Testers then found 14 bugs beside an accepted loss, many in the fixes of earlier ones. The cause was common: such a segment had no complete copy, so the auditor, the survey, the transfer and the rebuild each
had its own guess of what a damaged copy was worth (its length, whether it had any record, whether a header named its end).

The invariants are now:

1. A segment's lost records are the accepted ones minus those that any copy has intact.
2. A copy is complete if it is intact, and its header lists exactly the lost records. All health counts use only that.
3. A copy of a segment with a loss is replaced or deleted only directly after a search of that process has found no lost record in it.

| Option | Outcome |
|---|---|
| Each replica reports the set of its readable records, and the corrupt files stay | Rejected by reasoning. The sets are unknown after each restart until a scrub, a new copy still needs a format with gaps, and the rebuild keeps its special cases. |
| Files with gaps | Rejected by reasoning. Loading tells corruption from a torn write by continuity, and a footer could not state a lost first or last record. |
| **Records without payloads in the lost ranges** | Chosen, although the first table rejects it. The head has the checkpoint of a lost last record, and invariant 3 protects a file that returns. Files stay contiguous and get closed, so the rebuild needs no proof of their ends. |

The first version wrote one placeholder per lost range. A tester's script showed that the window after a corrupt payload then got 410: the record's header had been intact, and has that window's boundary. Intact metadata is now kept.

The former search for the end of a loss was exponential and binary, and could pass over an intact record between two corrupt ones. A replica now lists the intact records of a range, and sends no payload.
No examination is cached, because a read error can pass.

`RandomLossTest` damages and returns files on 1 to 4 real nodes, and compares the stated loss, the copies on the disks, all reads and a rebuild with the union that it reads from the files itself.

Adding a field to `RecordMetadata` changed `sizeof(LogRecord)`, thereby the pace of simulated repairs, and thereby the trace of every recorded seed. The estimate of a record's size now uses a constant.

### Cost

- An acceptance, and each change of a loss, rewrites the segment's copies, which needs space for one more file on each. The log is not `healthy` until then.
- A payload that no copy could read at that time is gone afterwards, even if the read error would have passed.
- While a segment has no complete copy, no node with a part of it is `safe_to_stop`.
- A leader of a log with a loss audits all nodes, not only the listed ones.
- Segment files, reads and headers have new fields from feature version 5. Paths without a loss only test one more flag per record that is read.

## What remains

A backup still begins after a loss that is not accepted, and has the header of a lost record only if a window begins at its end. Headers hold 128 ranges of lost parts. If a rebuild itself finds a gap, the gap has at most the id of its first segment, so
other files that return afterwards need another rebuild.
