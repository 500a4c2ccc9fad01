# An inferred restore gave etcd's members different cluster ids

- **Found by** an independent tester (a model), in [an attempted fix](bug-unrestored-member-overwrites-restore.md).
- **Symptoms:** a member without `etcd.env.state` formed no quorum after a restart, and two excluded the third. A complete restore excluded a member
  if its host was reinstalled and the backup was of 0.2.0, if its launcher was killed, or if the backup was restored twice. A replaced member overwrote
  or crashed restored ones.
- **Cause:** each member inferred a restore, and the next cluster id, from a file that can be lost or restored. An added member took an unchanged
  cluster id as proof that its peer was not restored.
- **Fix:** the launcher never changes a cluster id or etcd's files. An added member is confirmed only by
  [a peer that has its addition](bug-added-member-waits-despite-majority.md).
- **Tests:** `test_members_restart_without_their_state_files`, `test_backup_without_start_ids_is_restored_with_a_reinstalled_host`,
  `test_added_member_cannot_overwrite_a_restore_that_includes_the_state_file`.
- **Cost:** a restore that omits a member, against the runbook, can be overwritten again unless etcd is rebuilt.
