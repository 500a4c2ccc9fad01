# A feed that is faster than one connection

## Problem

A scan feed stores 4.67 bytes per packet, against 0.74 for backbone traffic. At 31.25 million
packets/s that is 146 MB/s, which its leader receives once and sends three times: to two followers
and to the tile owners. `iperf3` between the test machines gave:

| Path | MB/s |
|---|---|
| One connection | 47 to 198 |
| Four connections between one pair | 43 to 407, typically 100 |
| One machine to eight others | 470 to 760 |

So one machine can carry the feed, but no fixed pair of machines can.

## Options

| Option | Outcome |
|---|---|
| Stripe large RPCs over several connections | Not built: four connections only double a pair's rate, and sixteen add little. |
| Chain replication | Not built: it halves the leader's replication traffic, but each pair still carries the whole feed. |
| Start a new segment when a member has 16 MiB outstanding | Kept. Segments already overlap during a roll and each draws new followers, so it is one more condition in `should_roll` and no protocol change. |
| Four collector connections, and a window that grows with the leader's memory | Kept, because striping needs about 100 MB in flight. It did not rescue a slow pair: a scan collector on another machine delivered 13 of 73 MB/s. `iperf3` measured 43 MB/s on that pair while idle. |
| `dedicated_feeds`: a node that leads the feed and does nothing else | Kept. The node can then run on the capture host, which removes the one hop that cannot be striped. |
| Move roles by measured load | Built later; see [capacity-placement.md](capacity-placement.md). |

## Results

With striping, a dedicated node and the collector on the same machine:

| Scan feed | Leader sends | Its machine's busy cores | Acknowledgement p99 |
|---|---|---|---|
| 15.6 million packets/s | 246 MB/s | 1.1 | 424 ms |
| 20.3 million packets/s | 322 MB/s | 1.5 | 478 ms |
| 31.25 million packets/s offered | 497 MB/s in one run, 319 MB/s in another | 2.2, 1.6 | The second run fell behind |

The first of those two runs had no merged queries, so the followers were less busy. Striping was not
measured by itself: every run of a feed this fast had it.

Wrong guess: the plan was to place the scan's leader by weight. Feed 0 goes to the node with the
largest weight, which also gets the most tiles and a second feed.

## Taking the split off the leader

At the full rate the leader's machine was the limit, so followers now split and deliver scan windows.
They keep each appended frame for 1.5 s, and the leader only names a committed window and its epoch.

| Step, at 31.25 million packets/s | Leader sends | The scan's acknowledgement p99 |
|---|---|---|
| Before | 365 MB/s, while falling behind | Overflow |
| Followers split 80 to 90% of the windows | 346 MB/s | 2.5 s |
| 48 frames in flight instead of 16; stripes from 8 MiB, twelve at once | 351 MB/s | 0.8 to 1.0 s |
| On 26 to 32 machines, for 120 s | 372 MB/s | 1.5 and 3.1 s |
| The request carries the few packets that a segment's first window has in the previous segment | 316 MB/s | 1.5 s |
| At most 40 MiB outstanding per segment | 316 MB/s | 1.5 s |

Sixteen frames were half a second of traffic, and a stripe took longer than that. In the run with
3.1 s, the backlog jumped to 3.6 s within two seconds, which is what the whole window takes on one
slow pair. The guess is that one slow roll let it all enter one segment. The last step prevents that,
but its one run shows no gain: the largest backlog was 2.11 s against 2.17 s.

On one machine, `hot-row` had 1.06 times the mean seal CPU time on its busiest node, against 1.50.

Forwarding from one follower to the other would halve the remaining traffic, so that any machine
could lead the scan. It was not built: a commit would depend on one link instead of the faster of two.

## Removed

Segment striping and optional copies were removed once large frames became parts ([part-store.md](part-store.md)):
a fast feed's log now carries manifests of about 1 KB, so no follower's connection limits it.
