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

## Where the time goes after a failure

64 feeds at 20 million packets/s and 30 analysts, on 10 nodes, or 15 in five zones, with 8 cores of a shared machine. `bench` does not stop
etcd, so a script gave member m the signals of node m, after making it etcd's leader. A temporary build logged the later steps.

| Step, in seconds | One node paused | A rack of five paused |
|---|---|---|
| Until the mark-down | 0.6 | 0.53 to 0.70 |
| Takeover: three etcd calls, the fence and the tail | 0.06 to 0.14 | 0.14 to 0.36 |
| Feed state: two etcd reads, now concurrent | 0.02 | 0.02 to 0.14 |
| First commit | under 0.03 | 0.04 to 0.39 |

A killed node is marked down at once, and a lost follower stops no commit. The collectors' requests already wait at the new leader. The later steps
are slow because the same cores rebuild tiles and run etcd.

### Racks

`up --zones` alternates the ids, and so does `zone-loss`. Real racks have consecutive ids, and lose power instead of refusing connections. A run with such zones found more than the scenario did.

| Cause | Evidence | Change |
|---|---|---|
| The heartbeat ring followed the ids, so a rack was marked down two nodes at a time. Its dead witnesses also forced a second round. | Last mark-down after 1.7 s for 5 of 15 nodes, and 2.6 s for 10 of 30 | Ring neighbours are in different zones, and the first witnesses are outside the peer's. Afterward 0.9 and 0.8 s, one run each. |
| etcd's hedge delay was four times the last read, which had waited for the election. A late error also moved the client on to a paused member. | Two takeovers loaded their heads in 1.37 s | The delay at most doubles per read |
| `up` had etcd's default election timeout | Mark-downs 1.0 s after a kill | With `--zones`, it has a deployment's: 0.3 to 0.4 s |
| A collector asked four consecutive nodes, with timeouts of 0.25, 0.5, 1 and 2 s | By reading the code | It hedges among both halves of the list |
| A write that etcd had forwarded to its dead leader blocked that log's rolls for 3 s | By reading the code | It ends once a read shows another term or member |
| Only two etcd connections stayed open, so a burst of takeovers made a handshake per call | By reading the code | They stay for 3 s |

The last three were not measured singly. With everything, in three runs, alternating with the build before these changes where it is listed:

| Fault | Before | Acknowledgements resume, s | Longest gap, s | All levels answered, s |
|---|---|---|---|---|
| One node killed | | 0.29, 0.27, 0.26 | 0.38, 0.43, 0.33 | No delay |
| One node paused | | 0.73, 0.71, 0.82 | 0.75, **1.14**, 0.87 | 3.2, 4.0, 3.9 |
| Two of ten and their etcd members killed | | 0.93, 0.81, 0.65 | 1.17, 0.85, 0.67 | At most 1.1 |
| The same, paused | | 1.10, 0.88, 0.98 | 1.11, 0.92, 1.04 | 4.1, 4.1, 4.1 |
| A zone of three and etcd's leader killed | | 0.96, 1.00, 0.92 | 0.99, 1.03, 0.95 | 1.1, 2.8, 1.5 |
| The same, paused | 3.16, 2.06, 2.61 | 1.17, **2.64**, 1.01 | 1.18, **2.47**, 1.05 | 3.0, 3.4, 3.5 |
| A rack of five and two etcd members paused, without analysts | Gaps of 4.4, 3.8, 3.1 | | 1.34, 1.39, 1.46 | |

These feeds get an acknowledgement only every 250 ms, which a gap can include. In the run of 2.64 s, the backlog stayed near 2 s until the end, and etcd reported
slow applies: the machine was saturated. The paused nodes resumed after 4 s, so those rows do not show how long the answers would wait for a longer pause.

The faults above came after 5 s of traffic. After 30 s and with the oracle, a zone's loss at 20 million packets/s on 8 feeds was valid (0.70 s; all levels after 1.1 s), and
that of two of ten nodes with 64 feeds took 1.17 and 4.2 s. An earlier build at 30 million packets/s, with 1 GiB per node and 100 analysts, saturated the cores: acknowledgements resumed after 1.2 s, but
the rebuild took 15 s and the answers 19 s. That configuration was not repeated.

Not tried: delaying the rolls of the logs that only lost a follower, whose etcd writes compete with the takeovers; and giving no role to a suspected node of a failing zone, which cost some logs a second takeover.
