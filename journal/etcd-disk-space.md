# Disk space for a co-located etcd

## Problem

`init` and `up` put etcd beside the node's directory, and a node filled that file system up to `disk_reserve`, 1 GiB. etcd's database can
reach 8 GiB, and defragmentation, the remedy for its quota, writes a second copy. A `status` warning was all that existed.
`tests/system/test_etcd_disk_space.py` fills a small tmpfs that holds a database of 32 MB; `etcdctl defrag` then failed for lack of space.

## Options

| Option | Verdict |
|---|---|
| `init` writes `disk_reserve = 17GiB` on etcd's hosts | Misses existing deployments and moved members, wastes 16 GiB while the database has a few MB, and the reserve is for takeovers and spills to use. |
| `trafmat etcd` keeps a ballast file | Something must shrink it as the database grows, and the launcher has been replaced by etcd by then. |
| Ask the member for `dbSize` | Needs polling, cannot tell whether the file system is shared, and gets no answer while the member is stopped for defragmentation. |
| `stat` of `../etcd-N/member/snap/db` | Chosen. It needs no configuration, and the device number tells whether the space is shared. It misses a member with another path on the same file system. |

The first version only raised the reserve. That is not enough: the publisher's log may use the reserve without limit, and with three nodes
it keeps going to a full disk while the other two ingest. So the space for one copy of the database and for the log's growth is now
removed from the available bytes, and no file grows into it. As much again joins the reserve, because a full node cannot give space back
when the database grows later. The warning is deleted.

## Costs

A disk that is already full at the upgrade, with a database above 768 MiB, has no available bytes. It takes no append until space is freed.
