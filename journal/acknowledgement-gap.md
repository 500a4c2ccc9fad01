# The gap between a feed's acknowledgements

## Problem

The longest gap in `simultaneous-seal` was 339 ms, against a stall target of 250 ms. A lone header waited
250 ms for others to fill its frame.

## Diagnosis

A temporary build timed every frame of `bench reference --nodes 3 --feeds 2 --rate 42M --duration 12s
--analysts 30 --checks 0`, whose feeds are as fast as in the full scenario. Other jobs kept the 32 cores
at a load average of 100 to 190, so this shows a machine without idle cores, not a busy disk.

| ms, six runs | Gap | Filling | Encoding | Transfer and validation | Commit |
|---|---|---|---|---|---|
| Median frame | 96 to 99 | 100 to 101 | 25 to 53 | 5 to 12 | 8 to 12 |
| Frame after the longest gap | 302 to 396 | 95 to 115 | 168 to 290 | 6 to 27 | 14 to 134 |

The guess was the commit. It was the encoding: about 15 ms of CPU time, on a worker that had the low
priority meant for a node's merges and queries.

## Options

Three alternating runs each:

| Variant | Longest gap, ms | Bytes per packet |
|---|---|---|
| Before | 302, 334, 396 | 0.724 to 0.726 |
| A collector's workers keep the normal priority | 320, 167, 190 | 0.724 to 0.725 |
| With nothing outstanding, end at 2^20 at once instead of after 62 ms | 440, 188, 175 | 0.730 to 0.746 |
| **Both** | 147, 324, 153 | 0.742 to 0.748 |

Smaller frames cost 3% more bytes, but only while the cluster keeps up. Collectors took 14.6 to 18.2 ns
per packet without a pattern. Three earlier pairs suggested that nodes take a fifth less CPU time with
smaller frames; these runs did not repeat that.

Halving the 250 ms limit was rejected. On feeds of 5 million packets/s it shortened the longest gap from
237, 276 and 258 ms to 239, 199 and 212, but cost 13% more bytes (0.84 against 0.75) and 13% more collector
CPU time, because it splits level-20 blocks. So a feed below 4 million packets/s still gets one
acknowledgement per 250 ms. Only the first frame after a pause now ends early, after 5 ms.

## A slow takeover among parts

After a power loss on 28 virtual machines at 1.6 billion packets/s, one log took over in 0.067 s and another in 0.674 s.
The logs could not show which step was slow. etcd reported reads of 0.16 s in that interval, which explains only a part.

Every step but one already used the first of several nodes to answer. The exception was the copy of the tail, which went
only to the member that lacked it, and a member often lacks the tail because its disk is stalled. It then waited for that
disk, for up to 10 s. Segments of manifests are small, so the takeover now also copies the segment to another node after
100 ms. Whether this was the cause in that run is unknown, so the log line `leading log` now states when each step ended.
