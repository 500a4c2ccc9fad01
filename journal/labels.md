# Labels

## Problem

An AS-to-AS matrix needed a full export. A routing table has 1.2 million real prefixes, which must not reach a disk, and an answer must be repeatable after the table changes.

## Where a table is stored

| Option | Outcome |
|---|---|
| etcd | Not built. A full table is about 7 MB, against 1.5 MB per value, and etcd is rebuilt from the disks. |
| Files on every node, by digest | Not built. It would need its own repair, recovery and backup. |
| **A record of one more replicated log** | All of those exist already. It costs an idle log in every cluster. |

The name of the current version is in the table of feed names, which has the compare-and-swap, the leases and the backup that a third table would repeat. A counter as the version was rejected: after a restore
it would name another table. So a version is the record's sequence and a digest.

Crypto-PAn preserves prefixes, so a prefix maps to one prefix. The stored form is the partition of the pseudonyms into intervals.

## Evaluation

Packets, bytes and links per label add up across shards, and there are at most 2^18 labels. So each shard returns all its totals, and the sketches and the exchange of the address rankings are not needed.
Pairs are not bounded like that, so a matrix takes two passes: one ranks the labels, and one counts the pairs of the largest.

A 16-8-8 trie was rejected on paper, because a million /32 rows would take 1.2 GB. The intervals have an index of up to 2^22 buckets instead, and most buckets hold their label directly.

Milliseconds for three uncached cuts of 8 `backbone` feeds, on 3 nodes and 8 cores of a busy machine. The prefixes are random, so the table has less locality than a real one.

| Level | `group=24` | 7,136 prefixes, 800 labels | 1.2 million prefixes, 80,000 labels | Its matrix |
|---|---|---|---|---|
| 17 | 9, 10, 8 | 7, 8, 7 | 16, 15, 12 | 22, 27, 25 |
| 20 | 9, 10, 10 | 10, 8, 13 | 287, 25, 24 | 38, 39, 43 |
| 25 | 27, 22, 51 | 40, 46, 52 | 115, 101, 112 | 195, 178, 207 |

The target of twice `group=24` holds for the small table, and is missed for the full one, which takes 2.5 to 4 times as long. The 287 ms probably include the table's first load on two nodes. `set-labels` took 0.8 s.
Not tried: one lookup per run of equal sources, and 32-bit cells per job.

## Files

Of 113 generated variants of three sample files, one ordinary form was refused: a third column. The usual headers now select the label's column. Without one, the file is still refused, because
`192.0.2.0/24,Example, Inc.` must not become `Example`. A row that begins with `#` and has its label first is refused too, since it can be a comment or a name.

## What an independent tester (a model) found

- A bad row before the first good one was taken for a header, and dropped silently. My rule only looked for whole fields that resemble a prefix. A header may now contain no address at all.
- Sampled cuts lacked their represented totals, because the answer took the drill-down's path.
- A backup read the table of names after the log's tail, and so could name a version that it lacked.
- Four million rows took a node of 192 MiB to 415 MiB. The reservation was three times the file, but a row takes 80 bytes. Such a file now gets 413.
