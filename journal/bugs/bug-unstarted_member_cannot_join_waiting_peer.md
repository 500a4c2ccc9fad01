# An added etcd member cannot join through a waiting peer

- **Found by:** an independent tester (a model). A regression from 0.2.0.
- **Symptom:** member 1 was replaced earlier. Between `member add` and the first start of member 2, member 0 goes down and member 1
  restarts. There is no quorum until member 0 returns.
- **Cause:** member 1 waits for a peer with data to confirm its id, and member 2 needs a running etcd to join.
- **Rejected by analysis:** exempting unstarted members from the confirmation, or letting member 2 confirm. Member 0 may have been
  restored from a backup that predates member 1. Members 1 and 2 have the same state in that case, and member 1 would overwrite the restore.
- **Test:** `test_unstarted_member_joins_through_a_restarted_replaced_member`, an expected failure.
- **Fixed later:** see [etcd-formatting.md](../etcd-formatting.md).
