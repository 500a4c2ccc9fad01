# A backup reads the logs, not the disks

## Problem

A backup needed stopped nodes. A design study (a model) copied five running nodes 2 s apart: `recover` accepted them, and 4 of 41 windows then returned 500.

## Options

| Option | Verdict |
|---|---|
| Hard-link each node's files under a manifest, and let `rsync` copy them | The study's proposal; not built. Each host copies its own share, so it scales. But repair and compaction move data between the nodes' snapshots, open files change under their links, spare files are overwritten, and it stores three copies or the parity. |
| **Read the committed records and data parts through the HTTP API** | Chosen. It is consistent by construction, is one verified copy, works with a node down, and restores to other nodes. All bytes pass through one client. |

A restore writes ordinary data directories, and `recover --restore` does the rest. So the [truncations](recovery-truncations.md), [lost periods](lost-periods.md) and rules for credentials apply unchanged.

## Decisions

- **The order of the tails.** The publisher's and the rollups' are read before the feeds', so that they name nothing that the backup lacks.
- **An increment checks the last record** of each log's newest file, because a restore or a forced takeover uses sequence numbers again. File names include that checksum, so both histories can stay.
- **A new cluster id.** Restored segments have the names of original ones and other contents. With the old id, a surviving etcd would have accepted them.
- **Lost periods are in the manifest.** `recover` takes a later record of another log as proof that a feed was idle. That holds for a disk, but not for tails that are read at different times.
- **An empty feed gets an empty segment.** Without one, its lost period begins in 1970, and every past range of all feeds gets 410.
- **Nothing is deleted without `--prune`.** A mirror would turn a mistaken `retention_size` into the loss of the backup.

## Measured

In `reference` at 45 million packets/s on 8 cores, one run without the oracle, four backups copied 444, 254, 185 and 224 MiB in 2.3, 0.8, 1.6 and 1.0 s, to the nodes' disk. No time limit was
broken, but the 99th percentile of open queries rose from 0.39 to 0.65 s. One client is thus far from the 1.8 GB/s of the full rate, where `--summaries-only` is the usable form.

Five backups while retention deleted packets were restored in 2.1 s for 477 MB, with equal answers for 15 windows, expired ones included.
