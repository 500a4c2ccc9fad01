# An added etcd member waited although a majority had returned

- **Found by** an independent tester (a model), in the fix of [readded-member-overwrites-restore](bug-readded-member-overwrites-restore.md).
- **Symptom:** after a replacement and a crash of all hosts, etcd had no quorum, and the member logged `does not know this member`.
- **Cause:** it required a peer that knew it as started. The peer needed its vote to commit that entry.
- **Fix:** a peer that lists the member's id confirms it. A running etcd does not list an addition whose commit it missed, and so looks like a
  restored one. Its write-ahead log has the entry, so its launcher reads that, and confirms the added member before it executes etcd.
- **Limits:** a backup from between `member add` and the first start counts as having the member. A peer that missed the commit and keeps
  running, as after a partition directly after `member add`, confirms only once it is restarted or reaches another member.
- **Tests:** `test_added_member_restarts_with_a_peer_that_missed_its_first_start`, `test_added_member_restarts_with_a_peer_that_missed_its_addition`.
- **Cost:** each start reads etcd's write-ahead log once more.
- **Fixed later:** see [etcd-formatting.md](../etcd-formatting.md).
