# A replaced or moved etcd member overwrote a rebuilt or restored etcd

- **Found by** an independent tester (a model), in the fix of [old-etcd-member](bug-old-etcd-member-breaks-rebuilt-etcd.md).
- **Symptom:** after the member's host had booted, all nodes exited, or etcd took no write.
- **Cause:** both etcds have the old cluster id, and etcd grants votes to member ids that it does not know. `recover` can remove
  only the id that the configuration yields, and a replaced member has another one.
- **Fix:** `trafmat etcd` bootstraps a member once per cluster token, so a rebuild needs a new token, which changes the cluster id.
  A backup contains its cluster id. A member therefore refuses restored data that lacks a configured peer, and the operator rebuilds etcd.
- **Limits:** if a majority of the hosts is reinstalled, nothing enforces the new token, and only the procedure asks for it. The
  restore check needs the `etcd.env` that the move's procedure distributes.
- **Tests:** `test_replaced_member_cannot_overwrite_a_rebuilt_etcd`, `test_member_that_moved_after_a_backup_cannot_overwrite_the_restore`
  and `test_backup_from_after_a_move_is_restored` in `tests/system/test_etcd_startup.py`.
- **Cost:** one edit on each etcd host per rebuild, and a rebuild after the restore of a backup that predates a move.
