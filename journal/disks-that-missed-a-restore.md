# A restore names the disks that it accepts

## Problem

An independent tester (a model) left one host down during a restore, and brought it back with its later data. The next plain `recover` then retired an
active feed, expired and deleted batches that were acknowledged after the restore, and revived the tokens that `--new-operator-token` had revoked.

`recover` merges the disks by "the newest wins": retirements, floors, tables, membership and branches. That is right only within one history. The check for
two histories compared the revisions at which their branches began. That fitted a restored etcd, but a rebuilt etcd starts its revisions again, so it
missed most forks. A node that the restore had not seen was admitted as "missing", and from then on looked like any other.

## Options

| Option | Verdict |
|---|---|
| Filter each merged fact by the disk's epoch | Five filters, and one more for each later field. An admitted node would also have to clean its disk. |
| Ignore such a disk in `recover` | Which history is the abandoned one follows only from clocks, and a wrong choice loses data silently. |
| Refuse every disk that has not joined since the restore | Also refuses the backup's own disks before their first start. |
| **The restore stores its epoch and the states of its disks; the nodes and `recover` refuse all others** | Chosen. One predicate, `shares_restore`. |

A recovery with `--accept-data-loss` is different: its missing disks hold the true history, and must be able to return. It keeps filters, which covered
added feeds and now also cover retirements and floors.

**Cost:** a disk with an older backup, or an archive that the restore did not see and that has a later revision than the others, must be erased although it is harmless.

Disks of 0.1.0 and 0.2.0 have no history, and were not checked at first. A test showed that such a disk joined with its later records; so did any disk without its `membership` file. A restore now stores
the time of the newest record of each such disk that it sees. One without a history is accepted if it is empty, has no later record than that, or has a segment from after the restore.
Comparing only with the lost period would admit a disk whose later change is a token. The node scans its segments once more for this, only at its first start after a restore.

## The lost period

A time range between the backup and the restore was answered as sealed and empty. The restore now stores that period, a range that overlaps it gets 410, and
a history step that overlaps it counts one skipped cut. My first plan was one period per feed, from its last kept frame. But then one long silent feed makes every range since its last frame 410.
The period therefore begins after the newest record of any log.

**Cost:** `from=-1h` gets 410 for an hour after a restore. With snapshots from different times, frames that are lost from just before the newest record are outside the period.
`--accept-data-loss` and forced takeovers stored no period, because nothing bounds its start. [Periods per log](lost-periods.md) have since replaced this.

## A copied `up` directory

A copy that replaces a newer directory and a move across file systems leave the same files, and a move must need no extra step.

| Option | Verdict |
|---|---|
| Refuse | Breaks the move. |
| Run `recover --restore` automatically | Deletes etcd unasked, can refuse, gives a moved cluster a lost period, and still has no later revocations. |
| **Start, and warn once with the command** | Chosen. Cursors are checked anyway. It remains a case of the undetectable rollback. |

## The way back to 0.3.0

0.3.0 cannot read the current credential table, and its own `recover` takes the backup's, with the tokens that were revoked since. Revoking them again after the start leaves a
gap, and a converter would be code only for an old release. The procedure therefore replaces every token, as `--new-operator-token` does.
