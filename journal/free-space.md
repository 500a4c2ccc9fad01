# Choosing copies by free space

## Problem

Copies followed processor capacity and load alone. Fast nodes stored up to 1.5 times the mean, and a small
disk took its full share until it failed appends in the middle of a segment.

## Options

| Option | Outcome |
|---|---|
| Publish free space in the placement | Not built: every disk would change the placement continuously. |
| A leader weighs nodes by their last reports | Kept for repair only. With 400 nodes or a slow feed, most reports are missing or old. |
| A node declines above a fixed fullness | Not built: with equally full disks, all would. |
| The request states a minimum, and the node compares its current space | Kept. The minimum is drawn up to half of the median of the leader's last nine reports, so it needs no messages. |

A disk that is at most half full never declines, so equal disks and clusters with a short retention behave
as before. Urgent creations, after a stall or a takeover, state no minimum.

## Results

Five local nodes with `segment_size=4MiB` took five `scan` feeds at 6 million packets/s. Four had
`disk_quota=800MiB`, and one had 200 MiB. One run each:

| Stored in total, MiB | Small disk before, MiB | After |
|---|---|---|
| 620 | 110 | 105 |
| 1,200 | Full since 1,152 | 132 |
| 1,800 | Full | 152 |
| 2,400 | Full | 177 |
| 3,000 | Full | 193 |
| 3,374 of 3,400 | | Full, 0.25 s after the first large disk |

The first regression test failed 1 of 20 runs. The guess was that a failed transfer had redirected repair.
In fact its 32 KiB segments grew to several times that size during slow rolls; it now waits for each roll.

## Costs

A refusal adds one round trip to a roll. A leader that declines its own copy sends three streams instead of two.

## Parts

Parts followed the tiles until a disk refused them. Each writer then sent a part there every 500 ms and again elsewhere, and the node had no
space left for segments or repair.

| Option | Outcome |
|---|---|
| The segments' rule: skip a node with a probability | Rejected on paper: a data part on another node must be forwarded and read remotely, which a disk that is 70% full under retention would pay for good. |
| Skip every nearly full node | Rejected on paper: equal disks cross the threshold one after another, and the last five would take everything. |
| **Receipts state the free space. Parity follows it, and data parts leave only a nearly full disk far below the median.** | Chosen |

Five nodes with `disk_quota=400MiB` and one with 150 MiB, two `scan` feeds at 8 million packets/s, one run each:

| Million packets stored | 63 | 94 | 126 | 158 | 189 | 223 | Capacity |
|---|---|---|---|---|---|---|---|
| Small disk before, MiB | 87 | 127 | Full | Full | Full | Full | 250 million |
| After | 77 | 113 | 133 | 132 | 135 | 140 | 244 million |

The small disk now fills last, but the cluster holds 2% less, because groups on five nodes are narrower. I had expected a gain. Moving tiles away from
a small disk would avoid that, and was not built.
