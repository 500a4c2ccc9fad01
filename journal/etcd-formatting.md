# etcd is formatted explicitly, and never restored

This replaces the launcher checks of `bugs/bug-k19-emptied-etcd-member-votes.md` and the entries that followed it.

## The problem

etcd bootstraps any empty member, derives its cluster id from its configuration, and grants votes to member ids that it does not know.
An emptied member can therefore vote without its data, and a member with a longer log overwrites a restored majority.

Release 0.3.0 supported restoring etcd, and so had to infer what had happened. Its launcher had about 1,000 lines, parsed etcd's database and
write-ahead log, and ran a protocol of its own on the peer port. The journal records a series of bugs of those checks, and five expected
failures remained: three overwritten restores, and two cases in which the checks themselves prevented a join or a quorum.

## Options

| Option | Result |
|---|---|
| Infer a restore and rewrite the cluster id (a211464) | Five regressions (`bugs/bug-inferred-restore-splits-etcd.md`). The members inferred separately, and disagreed. |
| Let added members wait for a confirmation (0.3.0) | Cannot cover a paused or left-out member, and blocks two legitimate starts |
| `init` writes a random token into `etcd.env` | No extra step, but a reinstalled host gets the same file and bootstraps again |
| **The operator formats with a new token, and a restored directory is refused** | Chosen. The members' data is always their own, so Raft's assumptions hold and nothing needs to wait. |

The launcher never changes an id and never infers what the other members did. Its only decision is to start or to refuse, so a lost
state file can only weaken a check.

## Details

**One-time preparation.** The launcher executes etcd, so it cannot delete a marker after the bootstrap. A marker that it deletes before
would make each failed first start need another `--format`; one that it deletes at the second start would still be there if the log is lost
during the first run. etcd creates its log in a temporary directory, removes the log directory and renames the other over it
(`renameWAL`, read in the current source; the tests show it for 3.4.23). A marker in the log directory is thus consumed exactly by the bootstrap.

**Recognizing a backup.** The inode number and birth time of `member/` reveal `tar`, `cp` and `rsync` into an emptied directory, even on a
reinstalled host. They miss a restore in place and a snapshot of the data volume. A start count, written to the directory and then
beside the configuration, reveals those if the member was started after the backup. It also separates a directory of an earlier release,
which must open, from a backup of one that is restored after the upgrade: both lack the record, but the host's count is then above 0.

**A single member** was exempt in the design, as nothing can outvote it. It is checked too: otherwise the `tar` procedure of 0.3.0 would
silently bring back revoked tokens on one host and be refused on three. Moving its directory now needs a rebuild.

**Joining** keeps one check from before. With `ETCD_INITIAL_CLUSTER_STATE=existing`, etcd takes whichever id a peer lists for its URL, so
`--join` without `member remove` would vote under the old id. The launcher now waits instead of exiting, so the order of the steps does not matter.
My first version, like 0.3.0, took a member without client URLs as new. One run then joined with a list of two outdated members: a restarting peer answers
while it replays its log, and lists the initial members without client URLs until then. A new member must now also have no name, which only `member add` causes,
and two rounds 0.5 s apart must agree. A peer that missed a member's first start still lists it as new; only the nodes' check covers that.
Letting `--join` itself remove and add the member was considered and not built: a command on the wrong host would remove a healthy member.

**`trafmat up`** uses the same preparation with a random token. It used to start an emptied member; now it runs without it, or refuses if no majority remains.

## Other assumptions about etcd

- **Stale reads.** A client without a `HistoryGuard` reads through the Raft log (`bugs/bug-stale-etcd-read-ends-node.md`). That is about six
  log entries per node start, and none afterward.
- **Disk space.** The quota is 8 GiB and `disk_reserve` 1 GiB. A reserve of 17 GiB from `init` was rejected: it would refuse ingest on
  a shared disk with less free space, for a database that needs days at the full rate to reach 1 GiB. The documentation gives the rule, and `status` warns.
  Nothing enforces it.
- **Versions.** Neither Debian 12 nor the available conda-forge has 3.5, and the Go module proxy was unreachable, so only 3.4.23 was run. A warning
  for old versions was rejected, as it would be permanent on the supported platform and hide the others.

## Costs and limits

- A deployment has one more step, and moving a member's directory needs a replacement.
- Snapshots that roll back a member's data and configuration together are undetectable. So is a backup from before the upgrade on a reinstalled host, or before
  the member's first start with this release.
- On a reinstalled host, nothing but etcd's own check refuses a token that the operator uses again.
- The nodes still refuse any etcd that is behind their disks (`etcd-history.md`).
