# Larger frames within the same delay

## Problem

With one analyst, `reference --feeds 8 --rate 100M` still spent 8.9 ns per packet in the nodes' event loops, 1.9 in their disk threads and 1.3 in the
collectors' loops. Its bytes explain about 1.2 of that. The rest is paid per frame: ten part writes, three log appends, about five commit notices and their disk writes.

The run had 1,513 frames for 1.6 billion packets, so a frame was one level-20 window, not the two that the microbenchmarks assumed. A collector with nothing outstanding ended a frame at the first boundary
after 62 ms ([whole-system-tuning.md](whole-system-tuning.md)), and never later than at 2^21 packets. Slow feeds already waited 250 ms.

## Options

| Option | Outcome |
|---|---|
| **End at the highest boundary of levels 20 to 22 that is expected within 250 ms** | Chosen. Frames last 168 ms at 12.5 million packets/s, and 134 ms at 31 million. |
| Always 2^22 packets | Not built: 335 ms at 12.5 million packets/s would leave a failover too little of its second. |
| One call for all of a frame's parts on a node | Not built. They already share a connection and a loop turn, and above ten nodes a node seldom has two. |
| End exactly at the boundary | Not built. A batch commits with its ledger entry, so only the benchmark's collectors could divide one. It would save an estimated 0.5 ns. |

The rate comes from two frames, because batches arrive in bursts of 20 ms. A scan's frames stay at 2^21 packets: their bytes cost more than their messages.
Nodes apply the same idea to raw batches, up to 2^21 headers. A client whose pipeline holds only one window pauses once per 256 frames for that attempt.

## Result

On 8 cores of a shared Zen 5, one run each, without the oracle. The host was quieter in the last column: its generator took 1.5 instead of 1.8 ns.

| ns per packet | 6 feeds of 12.5 million/s: before | After | 3 feeds of 31 million/s: before | After |
|---|---|---|---|---|
| Frames per second | 71 | 36 | 44 | 22 |
| Collectors | 12.8 | 11.2 | 11.3 | 9.2 |
| Nodes' event loops | 10.7 | 8.0 | 7.8 | 5.4 |
| Disk threads | 1.6 | 1.0 | 1.4 | 0.6 |
| Merges | 3.0 | 1.7 | 1.7 | 1.3 |
| All processes | 53 | 44 | 44 | 32 |
| Disk bytes | 1.45 | 1.25 | 1.26 | 1.22 |
| Acknowledgement median; p99, ms | 68; 186 | 112; 206 | 67; 207 | 98; 174 |

That is the price: the median acknowledgement is 30 to 45 ms later, and a gap after a failure includes one longer frame. Feeds below 8 million packets/s gain nothing.

`raw` with 5 feeds of 12.4 million/s went from 1,086 to 627 frames, and its disk threads from 1.7 to 1.3 ns. Its total did not change in that pair, whose second run had a slower host.
Three later pairs ran side by side, 2 feeds of 15.5 million/s each, with the changes of [cold-cores.md](cold-cores.md) and other work on evaluation: 73.7, 65.4 and 64.8 ns before, and 68.9, 61.4 and 57.7 after.
`scanner` with 8 feeds of 3.1 million/s, whose frames did not grow, took 139, 126 and 109 before, and 148, 127 and 112 after. In those runs the rest of a divided window became a frame of its own from 62 ms on,
even while frames were outstanding, so there were up to 15% more disk wakeups. That limit is now 125 ms.
