# Collectors without the key

## Problem

Such a collector sent every header to the feed's leader: 280 MB/s at an exchange's rate, which is all that one test machine can receive, and
the leader also did all of the collector's work.

## Options

| Option | Outcome |
|---|---|
| The leader forwards raw frames | Rejected on paper: its link still carries every byte. |
| Split a frame's batches over nodes | Rejected on paper: a block needs all its batches in one place. |
| **Whole frames in rotation, with the leader as the fallback** | Chosen. The node runs the code that the leader ran, and no message changes. |

Frames commit in order, so one silent node delays every later frame. A timeout per frame would blame all their nodes and send all those frames twice.
Only the oldest frame can therefore be late, and its limit grows with the mean latency, so that a slow link causes no duplicates.

The rule that splits a few small frames after a large one lives in the node that builds them. So a small frame stays with the node of the previous
frame. Sending small frames to the leader would have brought back the mixed windows of [one-machine-costs.md](one-machine-costs.md).

## Results

Six local nodes, one `backbone` feed of 30 million packets/s for 10 s, three alternating runs. Each node received 434 to 459 MB of the 2,700.

| CPU seconds | Before | After |
|---|---|---|
| Busiest node | 3.4, 5.2, 5.4 | 2.0, 2.4, 2.4 |
| All nodes | 7.0, 12.2, 12.5 | 10.3, 12.8, 13.1 |

The first run was on a quieter machine than the one after it. Not measured on separate machines. With fewer than five nodes the collector has no layout,
and still uses the leader.
