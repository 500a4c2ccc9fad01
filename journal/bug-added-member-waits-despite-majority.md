# An added etcd member waited although a majority had returned

- **Found by** an independent tester (a model), in the fix of [readded-member-overwrites-restore](bug-readded-member-overwrites-restore.md).
- **Symptom:** after a replacement and a crash of all hosts, etcd had no quorum, and the member logged `does not know this member`.
- **Cause:** it required a peer that knew it as started. The peer needed its vote to commit that entry.
- **Fix:** a peer that lists the member's id confirms it. So does one that missed the addition itself but has the same cluster id, because
  [a restore changes that](bug-unrestored-member-overwrites-restore.md).
- **Tests:** `test_added_member_restarts_with_a_peer_that_missed_its_first_start`, `test_added_member_restarts_with_a_peer_that_missed_its_addition`.
- **Cost:** after a restore that `trafmat etcd` does not notice, an added member no longer waits either, as in 0.2.0.
