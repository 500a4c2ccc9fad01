# An added etcd member waited although a majority had returned

- **Found by** an independent tester (a model), in the fix of [readded-member-overwrites-restore](bug-readded-member-overwrites-restore.md).
- **Symptom:** after a replacement and a crash of all hosts, etcd had no quorum, and the member logged `does not know this member`.
- **Cause:** it required a peer that knew it as started. The peer needed its vote to commit that entry.
- **Fix:** a peer that lists the member's id confirms it.
- **Limits:** a backup from between `member add` and the first start counts as having the member. A peer that lacks the addition
  itself still confirms nothing, because its member list equals that of a restored peer
  (`test_added_member_restarts_with_a_peer_that_missed_its_addition`).
- **Test:** `test_added_member_restarts_with_a_peer_that_missed_its_first_start`.
- **Cost:** none.
