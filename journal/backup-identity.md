# What a backup trusts, and what makes a restore unique

## Problem

Testers (models) showed ten ways in which a backup exited with 0 and did not restore, or a restore was less safe than the original. They had three causes:
a backup trusted its earlier files, neither a manifest nor a restored disk had an identity, and the restore had its own, weaker placement rules.

## Whose directory is it?

| Option | Verdict |
|---|---|
| The cluster id alone | Every restore changes the id, so the nightly backup would fail after each one. |
| A common record alone | It works for manifests of 0.4.0, but fails once retention has passed the backup. |
| Prune only manifests of the same id | The newest manifest, which a restore selects, would be the empty cluster's. |
| **A restore keeps the id's upper 32 bits; otherwise a common record decides** | Chosen. It stores nothing new in etcd or on the disks. |

A restore of summaries gets other upper bits, and for a full backup the common record must have unexpired packets. Otherwise its first `--prune` would delete the only packets.
Without ids (feature version 4, or a manifest of 0.4.0), a directory is refused only if some record differs and none is equal. Two live restores of one backup cannot be told apart.

## Which files can be kept?

The files of a finished manifest are of one history, because the rollback epochs were equal before and after the copy. So one equal record proves all earlier ones. The files of an unfinished attempt lack that proof,
and are kept only while the id and the epoch are still those of their point. Checking the previous record after each response would need no epochs, but would add a request and a whole frame for each 4 MiB.

| Option against damage | Verdict |
|---|---|
| Size and modification time | Misses a flipped bit, which is the case that matters. |
| A share of the files in each run | Exit code 0 would prove nothing. |
| **Read all of them in each run** | Chosen. It reads only the backup's own disk, on all threads, and once for all attempts. |

## A restore's identity

Hosts restore independently, so they cannot share a random cluster id, and an option for one would be forgotten. Instead each disk gets a random history branch. `recover --restore` already stores the branches of its disks,
and etcd and later recoveries refuse any other. No format changed.

## The layout

Every host must compute the same segments, so the hosts' own `segment_size` and retention limits cannot be used: they may differ. The manifest has the original `segment_size`. The limits are not needed, because a log
is about as large and as old as they allow at most, so a sixteenth of the log is a small share of them. The pass that verifies the backup supplies those totals.

Parts are placed by `plan_repairs`, with the backup as a draining node that has all of them. The earlier rule, "the node with the fewest parts", is deleted.

A restore still marks the loss of parts as acceptable, like every truncation, so that the parts that an incomplete backup lacks get 410. With the full tolerance and at most one missing disk, no other part can be lost at that point.
