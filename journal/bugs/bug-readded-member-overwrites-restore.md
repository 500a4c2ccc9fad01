# An etcd member that was added after a backup overwrote the restored etcd

- **Found by** an independent tester (a model), in the fix of [backup-without-removed-etcd-member](bug-backup-without-removed-etcd-member.md).
- **Symptom:** the restored members served the writes from after the backup, which the restored disks lack.
- **Cause:** the member has no archive, so it kept its longer log, and etcd grants votes to ids that it does not know. The restored
  members cannot tell whether it exists, because its URL is unchanged. The same held for a member that was replaced after the backup.
- **Fix:** the added member checks. It records its id when it joins, and each later start waits until a running peer, or a majority of
  waiting ones, knows that id. Restored members refuse to start beside a later member that still runs, or if the backup lacks a
  majority, which could confirm itself. Members are now read from the database's buckets; a text search also found removed ones.
- **Limits:** members that do not check remain [an open bug](bug-unrestored-member-overwrites-restore.md).
- **Tests:** `test_member_that_was_added_after_a_backup_cannot_overwrite_the_restore`, `test_restore_is_refused_while_a_later_member_runs`
  and `test_two_removed_members_return_and_restart_without_the_third`.
- **Cost:** an added or restored member starts 0.5 s later, or 3 s if a peer is silent. One more file in etcd's data directory.
