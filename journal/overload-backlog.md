# Overload of a few large nodes

One run per row, on exclusive cores of a virtual machine whose other cores were saturated. Equal runs differed widely.

## Problem

[Leases](bounded-recovery.md#evaluations-at-the-edge) limit evaluations only while event loops are late. With six nodes, the workers saturate first. Evaluation slots are sized by
memory, so 120 evaluations then ran at once on 8 cores. Each took seconds, and held up the later queries on its connection, which then arrived as a burst.

The queue also gathers on one node: its query delay was 1.7 s while the others' was 20 to 80 ms, because every evaluation waits for its slowest shard. One run made that node
overloaded, and rebuilt its tiles for 14 s.

## The signal

| Signal | Outcome |
|---|---|
| A node's own workers are late (`throttle_worker_delay`, removed by "Limit evaluations by default while late workers cause a backlog") | It recovers, but a few costly analysts keep workers late, and would limit everyone. |
| A coordinator's evaluations are slow | Not built. Queries for an unavailable feed are slow too, and would then hold all leases. |
| **Slow small evaluations of three principals, while any node's workers are late** | Kept. Costly analysts do not slow small evaluations, and an unavailable feed leaves the workers idle. |

`overload --feeds 16 --checks 0`, 6 nodes of 3 GiB on 8 cores, 300 analysts. The overload lasts 7 or 8 s. No run marked a node down. The highest valid rate was not searched.

| Limit | `--rate` | Goodput | Recovery | Slowest query | Refusals |
|---|---|---|---|---|---|
| Late loops only | 110 million | 187% | None in 40 s | 19.7 s | 471 |
| | 110 million | 194% | 19 s | 5.2 s | 0 |
| Late workers | 110 million | 192% | 2 s | 3.2 s | 369 |
| Backlog | 120 million | 186% | 0 s | 3.0 s | 33 |
| | 120 million, with the oracle | 172% | 22 s | 6.4 s | 1,032 |
| | 140 million | 178% | 4 s | 3.5 s | 394 |

In the rows of 19 and 22 s, the queue was gone after 3 and 7 s. Later seals of high levels then delayed queries for two seconds each, as they do without an overload.
With 64 feeds at 130 million on 16 cores, goodput was 194% and nothing was refused, but open windows missed 1 s throughout.

Most refusals of the worst row were for the newest cuts of all feeds, which had two leases. "Limit shared evaluations less during a backlog" gave them four times as many, and was
reverted. Its two runs at 120 million shared their cores with a test suite, and the disk filled during the second, so they prove little: one recovered after 18 s, and one not within 39 s. Their goodput was 147% and 166%.

In the first of them, the node with the queue had a query delay of 4.8 s, and became overloaded again. That delay now counts only up to 2 s, which a busy cluster tolerates.

## Many feeds and analysts

| Run, on 8 cores | Outcome |
|---|---|
| 1,024 feeds, 12 million packets/s | 594,000 of 961,000 calls were leadership probes. With one call per pair of nodes, a run with a quarter of the analysts had 27,000. |
| | No batch was acknowledged for the first 7 to 13 s, while the nodes were mostly idle and etcd was busy. The cause was not found. |
| 256 feeds, 12.5 million/s, 75 analysts | p99 of 3 to 6 s. Feeds this slow fill a level-20 window in 21 s, so nearly every cut is read from the log: 120,000 scans of 5.6 times the ingested packets. |
| 16 feeds, 50 million/s, 3,000 analysts | Overloaded, with the newest merged window at a p99 of 10.7 s. This was before the limit above. |
| The same with 750 analysts | Only open windows (1.5 s) and subsets (1.2 s) miss, at two seals. |
| `many_feeds_seal_latency.py`, beside a test suite and on a disk that filled | Its initial packets were not acknowledged within 120 s. |

An owner now keeps the prefix of a growing open window of whole frames, and asks only for the rest. Its gain was not measured.
