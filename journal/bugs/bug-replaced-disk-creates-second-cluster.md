# A node that lost its disk and the only etcd member created a second cluster

- **Found by** an independent tester (a model).
- **Symptom:** the node was healthy, served an empty feed, and accepted a revoked token.
- **Cause:** an empty disk and an empty etcd always meant a new cluster.
- **Fix:** a node that has joined a cluster records that beside its configuration file. Nodes with data also mark an empty etcd, which covers a host that is installed again. Either prevents the creation.
- **Test:** `test_node_that_lost_its_disk_and_etcd_creates_no_second_cluster` in `tests/system/test_etcd_loss.py`.
- **Cost:** the first start with TLS takes 3 s longer, and starting again from nothing needs that file deleted. The node's unit may write to `/etc/trafmat/node`; this was not run under systemd. [etcd-history.md](../etcd-history.md) states the remaining case.
