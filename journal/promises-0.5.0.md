# The promise check of 0.5.0

An independent tester (a model), who wrote none of the product, ran [the check](promise-check.md) on the frozen source. The [list of 0.4.0](promises-0.4.0.md#the-list) was not rebuilt.
The first frozen commit, 53556907, violated promises in four ways. 22e71b0a fixes two of them, and every promise held in its 11 runs.
So it did in 4 runs of under 3 minutes on the last one, 17bd9e8f, which changes the fix of violation 1.
No run lost an acknowledged batch without a forced takeover, counted one twice, or gave a wrong count for the packets in a log.

## The release's runs

| Commit | Runs | Faults | On 3, 8 and 60 nodes | Runs without a violation |
|---|---|---|---|---|
| 53556907 | 22 | 520 | 268, 213, 39 | 9 |
| 22e71b0a | 11 | 213 | 124, 69, 20 | 11 |
| 17bd9e8f | 4 | 70 | 48, 16, 6 | 4 |

The 803 faults include each of the 67 kinds. Faults that a cluster is too small for are not counted. The records have 324,416 acknowledgements, 110,722 answers
and 4.4 billion headers, of which 13 million came from spools. 18 runs ended with the restore of a backup. The slowest recovery took 49 s.

Up to eight clusters and their checkers shared 16 cores with each other and with a linter. Those had little idle time, at a load average of up to 156, except for seeds 6345, 6642 and 6844; it was not measured for 17bd9e8f.
Seed 6831 ran on four of them. The runs on 22e71b0a are shorter, because only 17 minutes were left, and none has retention.

| Option | Meaning |
|---|---|
| A number; R | `--random-faults`; chosen `--rounds`, most of two or three faults |
| B, E, H | `--backups`, `--extended-faults`, `--stdin-format hdr` |
| T; 256MiB | One worker and one I/O thread; `memory_limit` |
| C | With a further fault that is not in the repository: all clocks of one zone step by -600 s to a day. Unlike with `clock_skew`, time stamps get no added tolerance. |

| Commit | Nodes | Seed | Options | Faults | Most parts | Result |
|---|---|---|---|---|---|---|
| 53556907 | 3 | 6301 | B, E, 34, rate=80k | 32 | 0 | **`exactly_once` violated** (1) |
| 53556907 | 3 | 6302 | 45, rate=60k, H, 256MiB | 44 | 0 | **`exactly_once` violated** (1) |
| 53556907 | 3 | 6303 | B, E, 28, rate=80k, standby_level=20, segment_size=1MiB, 256MiB | 25 | 0 | **`exactly_once` violated** (1) |
| 53556907 | 3 | 6311 | B, E, 26, rate=50k, stdin-rate=1500k, H, retention_size=16MiB, segment_size=2MiB | 24 | 0 | All held |
| 53556907 | 3 | 6312 | rate=80k, R, C | 28 | 0 | All held |
| 53556907 | 3 | 6313 | B, E, 34, rate=100k, H | 31 | 0 | **`exactly_once` violated** (1) |
| 53556907 | 3 | 6314 | 30, rate=80k, segment_size=1MiB | 30 | 0 | **`exactly_once` violated** (1) |
| 53556907 | 3 | 6321 | B, E, scans, 18, rate=40k, H, 256MiB | 18 | 0 | **`exactly_once` violated** (1) |
| 53556907 | 3 | 6331 | rate=100k, stdin-rate=50k, R | 36 | 0 | All held |
| 53556907 | 8 | 6801 | zones=3, B, E, 24, rate=300k, stdin-rate=60k, H | 24 | 2,182 | **`seal_latency` violated** (3) |
| 53556907 | 8 | 6802 | B, E, 24, rate=300k, stdin-rate=60k, standby_level=20 | 24 | 2,084 | The check was wrong (5), and timed out without its final read. The other promises held. |
| 53556907 | 8 | 6803 | zones=4, B, E, 20, rate=250k, stdin-rate=40k, max_cell_count=4, 256MiB | 20 | 75 | All held |
| 53556907 | 8 | 6811 | zones=3, rate=250k, stdin-rate=40k, R, C | 25 | 1,790 | All held |
| 53556907 | 8 | 6812 | zones=4, B, rate=250k, stdin-rate=40k, standby_level=20, R | 29 | 1,612 | All held |
| 53556907 | 8 | 6813 | zones=3, rate=250k, stdin-rate=40k, H, max_cell_count=4, 256MiB, R | 29 | 415 | **`listings` violated** (2) |
| 53556907 | 8 | 6814 | zones=3, B, E, 20, rate=250k, stdin-rate=40k, segment_size=1MiB | 20 | 860 | All held |
| 53556907 | 8 | 6821 | zones=3, B, E, port-attacks, 16, rate=100k, stdin-rate=40k, 256MiB | 16 | 0 | **`exactly_once` violated** (1) |
| 53556907 | 8 | 6822 | zones=4, B, E, scans, 12, rate=50k, 256MiB, standby_level=20 | 12 | 11 | **`exactly_once` violated** (1) |
| 53556907 | 8 | 6831 | zones=4, E, 14, rate=600k, stdin-rate=1000k, H | 14 | 13,505 | **`listings` violated** (2) |
| 53556907 | 60 | 6601 | zones=4, B, E, 16, rate=300k, stdin-rate=60k, 256MiB, T | 16 | 2,784 | **`bounded_memory` violated** (4) |
| 53556907 | 60 | 6602 | zones=3, rate=300k, stdin-rate=40k, H, 256MiB, T, standby_level=20, R, C | 15 | 195 | All held |
| 53556907 | 60 | 6604 | zones=4, rate=600k, stdin-rate=60k, 256MiB, T, R | 8 | 2,171 | All held |
| 22e71b0a | 3 | 6341 | B, E, 26, rate=50k, H, 256MiB | 25 | 0 | All held |
| 22e71b0a | 3 | 6342 | 34, rate=40k | 34 | 0 | All held |
| 22e71b0a | 3 | 6343 | B, scans, rate=40k, H, 256MiB, R | 10 | 0 | All held |
| 22e71b0a | 3 | 6344 | B, E, 20, rate=60k, segment_size=1MiB | 19 | 0 | All held |
| 22e71b0a | 3 | 6345 | rate=50k, stdin-rate=50k, R | 36 | 0 | All held |
| 22e71b0a | 8 | 6841 | zones=3, rate=250k, stdin-rate=40k, H, max_cell_count=4, 256MiB, R | 29 | 19 | All held |
| 22e71b0a | 8 | 6842 | zones=4, B, E, 20, rate=250k, stdin-rate=40k | 20 | 1,105 | All held |
| 22e71b0a | 8 | 6843 | zones=3, port-attacks, rate=200k, stdin-rate=40k, 256MiB, R | 9 | 125 | All held |
| 22e71b0a | 8 | 6844 | zones=3, rate=300k, stdin-rate=60k, H, R | 11 | 572 | All held |
| 22e71b0a | 60 | 6641 | zones=4, B, E, scans, 8, rate=50k, stdin-rate=100k, H, 256MiB, T | 8 | 263 | All held |
| 22e71b0a | 60 | 6642 | zones=3, rate=300k, stdin-rate=40k, 256MiB, T, R, C | 12 | 342 | All held |
| 17bd9e8f | 3 | 6361 | rate=40k, R | 27 | 0 | All held |
| 17bd9e8f | 3 | 6362 | rate=60k, H, B, R | 21 | 0 | All held |
| 17bd9e8f | 8 | 6861 | zones=4, rate=250k, stdin-rate=40k, R | 16 | 379 | All held |
| 17bd9e8f | 60 | 6661 | zones=3, rate=300k, stdin-rate=40k, 256MiB, T, R | 6 | 308 | All held |

## Violations

| Number | What happened | Outcome |
|---|---|---|
| 1 | A follower of a new directory discarded a short file as a second capture, with a stated loss. It needed no fault, and 0.4.0 did not do it. The report then also names `durability` and every promise that depends on the feed's content. | [Fixed](bugs/bug-short-file-taken-for-second-capture.md) in 22e71b0a: 15 of 132 handovers lost a file on 1b828acd, none of 132 after the fix, and none of 264 on 17bd9e8f. |
| 2 | A history of level 27 across a rebuild of etcd had a `not_sealed` and an `expired` point with the same time. | [Fixed](bugs/bug-history-repeats-a-time.md) in 22e71b0a |
| 3 | A window took 5.1 s just after a power loss of all eight nodes, without spare CPU. | A known issue. Seed 6844 had that round twice with idle cores and fewer packets, and took at most 1.4 s. |
| 4 | One of 60 nodes reached 288 of 256 MiB during `two_disks_lost`, after 13 minutes without scans. It led a feed. | **Open, and the cause is unknown.** Five more such faults in the short seeds 6604 and 6642 did not repeat it. |
| 5 | Two `.hdr` files began exactly 46 periods apart in the check's stream, so `collect` refused the second as documented. | The check can still draw such a pair. |

The workload was not changed to avoid violation 1. Instead, each such record was checked again with a model that expects exactly the discards that its followers stated, and then had no violation.
In seed 6313, one follower was killed before its warning, so I took the size of that discard from the feed's sequence numbers.

## Forced takeovers that lose data

The check still has none, so a script that is not in the repository ran them under ingest and queries. It pauses, kills or cuts off one node, lets ingest continue, erases the other members of an open segment,
and follows the runbook without a restart. Other packets then reuse the lost sequence numbers. Each answer must be exact for a history that was current during its request, and a repeated past time or sealed range must be the earlier answer or 410.

| Commit | Nodes | Seed | Options | Takeovers | Acknowledged packets discarded | Answers | Result |
|---|---|---|---|---|---|---|---|
| 53556907 | 3 | 6901 | | 6 | 10,246,036 | 1,213 | Held |
| 53556907 | 8 | 6902 | Bytes and ports, small batches | 5 | 1,914,098 | 753 | Held |
| 53556907 | 3 | 6903 | Bytes and ports, standby_level=20, segment_size=1MiB | 5 | 2,679,818 | 900 | Held |
| 53556907 | 8 | 6904 | Bytes and ports, zones=4 | 4 | 9,909,912 | 239 | Held |
| 53556907 | 3 | 6905 | 2 million packets/s | 5 | 15,914,416 | 1,081 | Held |
| 22e71b0a | 3 | 6953 | | 5 | 11,489,106 | 904 | Held |

Of the queries that were repeated across a loss, 2,390 got the earlier answer, 518 got 410, and 32 by `index` were exact for the new history. 33 by `index` got 404, and one got 500 before the acceptance had ended; the others were refused or had no response.
The script does not check histories, cursors, or reports that state a lost period, and does not bound which ranges may get 410.

## Large cuts near saturation

An earlier tester's recorder, with its own oracle, ran on four cores with two overlapping streams of faults. Each run ended at that recorder's limit of 3 GB of disk. Every answer was recomputed.

| Commit | Nodes | Seed | Options | Busy cores | Faults | Packets | Answers | Result |
|---|---|---|---|---|---|---|---|---|
| 53556907 | 3 | 6911 | | 1.3 to 3.7 | 20 | 1,637 million | 382 | Held |
| 53556907 | 8 | 6912 | Bytes and ports, zones=4, 384MiB | 3.3 to 4 | 17 | 473 million | 127 | Held |
| 53556907 | 8 | 6913 | Added and retired feeds, zones=3, 256MiB | 2.3 to 4 | 22 | 1,637 million | 355 | Held |
| 53556907 | 3 | 6914 | Bytes and ports, 256MiB | 4 | 13 | 428 million | 159 | Held |
| 22e71b0a | 8 | 6954 | Bytes and ports, zones=4, 384MiB | 3.7 to 4 | 15 | 366 million | 171 | Held |

## Runs before the freeze

| Commit | Nodes | Seed | Options | Faults | Most parts | Result |
|---|---|---|---|---|---|---|
| 1b828acd | 3 | 6002 | B, port-attacks, rate=40k, E, 12 | 11 | 0 | All held |
| 1b828acd | 3 | 6008 | rate=60k, R, C | 28 | 0 | All held |
| 1b828acd | 3 | 6012 | B, E, 50, rate=50k, stdin-rate=1200k, H, retention_size=16MiB, segment_size=2MiB | 47 | 0 | **`exactly_once` violated** (1) |
| 1b828acd | 8 | 6001 | zones=3, B, port-attacks, scans, rate=50k, stdin-rate=100k, 256MiB, R | 6 | 1,143 | All held |
| 1b828acd | 8 | 6011 | zones=4, B, E, 50, rate=250k, stdin-rate=60k, 256MiB, standby_level=20 | 50 | 5,761 | **`exactly_once` violated** (1) |
| 1b828acd | 60 | 6007 | zones=4, B, E, 4, rate=300k, stdin-rate=100k, 256MiB, T | 4 | 216 | All held |

Seeds 6003 to 6006 had 15 takeovers that lost data, on 3 to 7 nodes, and seed 6009 had 7 faults with large cuts; all held. As a control, seed 6010 ran the takeovers on 0.4.0 without its required restart.
It was not healthy 120 s after the third and answered 500, but no answer was wrong. Seeds 6013 to 6017, 6021 to 6024, 6900, 6950 to 6952 and 6960 to 6963 were scripts for violations 1 and 2, their controls, and their fixes.

## Not covered

- No run was longer than 20 minutes, and none had more than one machine.
- Interfaces, sockets, sampling and rolling upgrades do not run under random faults, nor do steps of most clocks.
- On 60 nodes, `hostile_reads` took five minutes to start, and I did not find out why.
