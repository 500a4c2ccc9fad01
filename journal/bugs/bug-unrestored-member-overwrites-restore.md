# An etcd member that was paused or not restored overwrites a restored backup

- **Found by** an independent tester (a model), as limits of [an earlier fix](bug-readded-member-overwrites-restore.md).
- **Symptom:** the restored members served a key from after the backup.
- **Cause:** they keep etcd's cluster id, and vote for the member with the longer log.
- **Attempt:** `trafmat etcd` inferred a restore from `etcd.env.state`, and wrote a new cluster id into the write-ahead log. That
  [broke restarts and complete restores](bug-inferred-restore-splits-etcd.md), and was reverted.
- **Open:** a restore that includes `etcd.env.state` equals a restart, byte for byte, so only the operator can know of it. The runbook has them rebuild
  etcd with a new token if a member is left out. That excludes the member, also if it is paused.
- **Tests:** `test_rebuild_after_a_restore_excludes_a_member_with_later_data` passes. Without the rebuild,
  `test_partial_restore_is_not_overwritten`, `test_member_that_joined_with_plain_etcd_cannot_overwrite_a_restore`
  and `test_paused_member_cannot_overwrite_a_restore` fail as expected.
- **Fixed later:** see [etcd-formatting.md](../etcd-formatting.md).
