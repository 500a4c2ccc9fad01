# Every recovery records a truncation

## Problem

`recover` inferred whether the publisher's log had lost records: from a closed newest segment, an empty log, or a feed that no
record listed. Each rule was added for one bug, and a fourth case stayed open: an old copy of an open segment. A design study (a model)
then restored a stopped backup and ran `recover`. `at=TIME` changed, a cursor skipped a window and a revoked token worked, all with 200.
The disks of a backup are byte for byte those of a stopped cluster, so no rule on their content can work.

## Options

| Option | Verdict |
|---|---|
| A cluster generation | It exists, and `recover` replaces it, but it does not say where the old history ended. |
| A fourth inference | Impossible for the reason above |
| Truncate every log in every recovery | Not built. Each feed would get a rollback, which disables the stored summaries of its next 2^24 packets and refuses the cursors that programs build. |
| **Always truncate the publisher's log; every log with `--restore`** | Chosen |

An [earlier entry](bugs/bug-recover-without-publisher-records-changes-past-times.md) rejected the last option because it expires times after a fault
within the fault model. That overlooked that `at=TIME` is answered only once a record of that time or later has committed. With an intact log,
only times that nobody has asked for get 410.

**Cost:** those times include the idle time before the stop, and a follower's `from` or a listing's bound in them gets 410 too.

**Missed at first:** a truncation of the publisher's log made every feed that is added later count as cut back to 0, since a lost feed may have had its number. After an
ordinary loss of etcd, such a feed would have refused the cursors that programs build. The promise check showed it. Only a recovery that can lose a feed now has that effect.

## Credentials

A revocation after the backup is on no restored disk. `--restore` therefore takes a current table or revokes everything. It refuses a table with a lower
revision than the backup's, because the likeliest wrong file is the one that `init` wrote. An equal revision is accepted: nothing may have changed.

## Forgetting `--restore`

| Option | Verdict |
|---|---|
| Require `--restore` or its opposite | Breaks every documented command, and an operator who forgets the backup's age picks the wrong one. |
| Compare the birth time of `segments/` with its last record's time | Built first, because it needs no new field. Wrong: an added node of an idle cluster has only repaired records, so `recover` refused it. `test_node_that_lost_its_disk_and_etcd_creates_no_second_cluster` showed that. |
| **Save the birth time of `segments/` in `membership`, and compare that file's birth and modification times** | Chosen |

The first comparison finds any copy into a new directory. The second finds `tar`, `cp -a` and `rsync -a` also for the backups of earlier releases, and `rsync` into
the existing directory. `recover` refuses
if no present disk is an original. One copy among originals is the ordinary old disk. A
[discarded attempt](bugs/bug-cursor-after-restored-backup.md) used birth times at each takeover, and punished every moved directory. Here a false positive costs one option on one command.

Not detected: block snapshots, and file systems without birth times. There `at=TIME` and [cursors](cursor-frontier-ids.md) are still safe, but later revocations are lost.
