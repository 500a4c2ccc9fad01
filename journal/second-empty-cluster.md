# The second, empty cluster cannot be detected

## Problem

A host is installed again from the files of `trafmat init`, its etcd is formatted, and every other node is off. Its node creates an empty cluster with the tokens of `init`.
`tests/known_issues/test_second_cluster.py` shows it.

## Why no design detects it

Take two executions. In the first, the operator installs a one-host cluster for the first time. In the second, that cluster has run, has grown by other hosts, and the first host is
installed again while those are off. The host has the same files in both, gets the same commands, and receives no message. A deterministic or randomized program therefore behaves alike, and
it must create the cluster in the first. Only evidence outside the host can separate them.

| Evidence | Verdict |
|---|---|
| `node.toml.cluster-id` | Exists. The installation deletes it. |
| Other nodes mark the empty etcd | Exists. They are off. |
| An explicit command | Exists: `trafmat etcd --format TOKEN`. A second one would be given in both executions too. |
| Wait for all initial nodes | The case needs a majority of etcd's members on that host, so it is a cluster that began with one or two hosts. With one, all initial nodes are there. |
| Let the files of `init` expire | It would refuse a late first installation, and miss an early second one. |

A cluster that began with three or more hosts has etcd members on three of them, so one host cannot form an etcd. In the remaining case the other nodes refuse the new etcd when they return,
and their data is intact. Batches that the empty cluster has acknowledged meanwhile belong to another cluster.

## A second reading

Another model checked the argument. Its one assumption is that the host has the same files in both executions. Making the files of `init` usable once would need a write to the operator's copy of them,
which a host cannot do, and which a copy from before the first installation would lack. A token that the operator must supply anew is the `--format` token: choosing a new one is the act that both executions share.
So the undetectable case is exactly this: the hosts that are installed again have a majority of the initial etcd members, keep no file, and receive no message from any other node or member.
