# A running etcd member with old data blocked a rebuild

- **Found by** an independent tester (a model), in the fix of [emptied-etcd-member-votes-beside-paused-peer](bug-emptied-etcd-member-votes-beside-paused-peer.md).
- **Symptom:** the erased members exited with `has already been bootstrapped`, although they had a new cluster token.
- **Cause:** `trafmat etcd` looked itself up by URL in any peer's member list, also in that of the earlier etcd.
- **Fix:** a list counts only if it has the cluster id, or a member id, that etcd derives from the configured token. Other peers are
  ignored, unless they leave no majority.
- **Test:** `test_running_member_with_old_data_does_not_block_a_rebuild`.
- **Cost:** none.
