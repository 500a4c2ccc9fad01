# An emptied etcd member could vote without its data

- **Found by** an earlier run.
- **Symptom:** with a lagging member it forms a quorum that lacks committed writes, which the nodes believed.
- **Cause:** etcd bootstraps an empty member whenever no peer answers. With `ETCD_INITIAL_CLUSTER_STATE=existing`, it even does so while one answers.
- **Fix:** `trafmat etcd` precedes etcd. A file beside the configuration refuses a second bootstrap under one cluster token. If that
  file is lost with its host, the member waits until a majority [answers](bug-emptied-etcd-member-votes-beside-paused-peer.md). `existing` needs a
  peer that lists the member as added and not started. Should a member vote all the same, because etcd was started directly,
  the nodes exit and refuse that etcd ([etcd-history.md](../etcd-history.md)).
- **Limits:** without the file, the check depends on a peer that has read its member list 0.5 s after it began to listen, and that
  stays up until etcd asks it. `trafmat up` starts all its members at once, without these checks.
- **Tests:** `test_emptied_etcd_member_does_not_vote` in `tests/system/test_etcd_startup.py`, whose three cases fail with plain `etcd`, and
  `test_quorum_of_an_emptied_and_a_lagging_etcd_member_is_not_believed` in `tests/system/test_etcd_loss.py`.
- **Cost:** a first start of several members takes 1 s longer. Operators who start etcd by hand must change the command.
