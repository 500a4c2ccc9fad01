# An emptied etcd member voted if its peer was paused

- **Found by** an independent tester (a model).
- **Symptom:** a reinstalled member formed a quorum with a lagging one, and the nodes exited because etcd had lost a write.
- **Cause:** `trafmat etcd` counted a TCP connection as a peer, which the kernel also completes for a paused etcd. etcd's own check then timed out.
- **Fix:** a peer counts only if it sends the message of a waiting `trafmat etcd`, or answers with its member list. A list that has this
  member as started refuses the start.
- **Test:** `test_emptied_etcd_member_waits_for_a_paused_peer`.
- **Cost:** a first start takes about 3 s longer if a peer is silent.
