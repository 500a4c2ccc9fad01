# An emptied etcd member could vote without its data

- **Found by** an earlier run.
- **Symptom:** with a lagging member it forms a quorum that lacks committed writes, which the nodes believed.
- **Cause:** etcd bootstraps an empty member whenever no peer answers.
- **Fix:** the vote is not prevented, but its effect is detected: the nodes exit and refuse that etcd ([etcd-history.md](etcd-history.md)), and `recover` rebuilds it. Prevention needs a program that starts etcd, and a further step when etcd is emptied on purpose. `ETCD_INITIAL_CLUSTER_STATE=existing` is no substitute, because it disables the check that works while a peer answers.
- **Test:** `test_quorum_of_an_emptied_and_a_lagging_etcd_member_is_not_believed` in `tests/system/test_etcd_loss.py`.
- **Cost:** the cluster is down until the operator runs `recover`.
