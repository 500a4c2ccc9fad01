# Two reinstalled hosts formed a second cluster beside the third etcd member

- **Found by** an independent tester (a model), in the fixes of [old-member-blocks-rebuild](bug-old-member-blocks-rebuild.md) and
  [readded-member-overwrites-restore](bug-readded-member-overwrites-restore.md).
- **Symptom:** the new nodes acknowledged `first_sequence=0` again, and a sealed window changed.
- **Cause:** a member without data ignored a peer that was waiting with data, and a peer with another token even if that was the newer one.
- **Fix:** it ignores a peer with data only if its own token is known to be newer: it is not the default, and either this host has
  used another or the peer has the default. Otherwise it exits.
- **Tests:** `test_reinstalled_members_create_no_second_etcd` and `test_member_of_the_first_etcd_does_not_block_a_rebuild_on_reinstalled_hosts`.
- **Cost:** a second rebuild on reinstalled hosts needs the old members to be stopped, as the procedure says.
- **Late answers:** a waiting peer had only 0.5 s to answer, and was then ignored. It now has 3 s, as a running one has.
  `EtcdStartupTest.LateAnswerOfAWaitingMemberWithDataPreventsASecondCluster` fails without that.
