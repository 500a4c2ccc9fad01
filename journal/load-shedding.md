# Shedding copies and splits from slow machines

## Problem

At 2 billion packets/s on 32 unselected machines, the query p99 was 1.4 s and a collector overflowed,
with the cores 64% busy. The machines used 4.6 to 6.7 of their 8 cores, stolen time included. When all
sent at once, their networks carried 108 to 470 MB/s each way, and each needed 160. Every distributed
query waits two or three times for the most congested one.

Tiles are costly to move and cause only a third of a node's incoming bytes. The rest are other feeds'
copies, and a third of its outgoing bytes are deliveries. Both can move without copying anything.

## Options

| Option | Outcome |
|---|---|
| Choose followers by `capacity_percent` | Already so. That signal sees only workers, and reacts after 7 s. |
| Each leader weighs followers by its own latency to them | Not built: it does nothing for a leader's outgoing traffic. |
| Limit the open copies per node | Not built: it evens out chance, but not differences between machines. |
| A node sheds above a fixed latency | Not built: in a busy cluster all would, and nothing would move. |
| A node sheds while it is above its peers' median | Kept. Delivery responses carry the peers' values, so it needs no messages. |

## Results

One run each at 2 billion packets/s, on different sets of 32 unselected machines. The second also had
30% less query CPU time, so only the spread between machines is due to shedding alone.

| | Without | With |
|---|---|---|
| Cores used per machine | 4.6 to 6.7 | 4.8 to 5.8 |
| Incoming MB/s | 137 to about 190, unrelated to speed | 87 on slow machines to 236 on fast ones |
| Slowest leaders' mean commit times | 578, 296, 172 ms | 254, 110, 83 ms |
| Mean evaluation | 341 ms | 223 ms |

In that run 15 nodes shed more than half, and refused each other's windows at random, so the machine
with the slowest network still sent 133 MB/s. A follower now accepts if it sheds clearly less than the
leader, the processor signal has a smaller gain, and a new segment tolerates six refusals.

The smaller gain also slowed the response of a nearly saturated node, and its test was relaxed from 8
to 12 intervals. The share now follows the excess wait for a processor, 1 / (1 - utilization), which
restores the 8. Computed increase per interval, with peers at 70%; not run on separate machines:

| Utilization | First gain | Smaller gain | By wait |
|---|---|---|---|
| 80% | 0.125 | 0.03 | 0.04 |
| 90% | 0.375 | 0.13 | 0.325 |

## Costs and limits

- Fast machines store more: 7.6 GB against 2.6 GB on slow ones. [free-space.md](free-space.md)
  describes what keeps their disks from filling first.
- A leader's two replication streams and its collectors stay. A machine that lost 3.6 of its 8 cores
  to other tenants was too slow even so, and that run collapsed.

## Testing delegation without spare CPU

A follower declines a window while its deliveries lag by `max_delivery_lag`, and the leader then splits it.
The test of delegation counted each follower's windows, so it failed 9 of 10 runs on a core shared with 14 busy
loops. Raising the limit to a minute hid that. The test now keeps the default limit and commits a follower's
second window once the first is delivered. It passed 10 of 10 runs on that core.
