# The shuffle is the replication

## Problem

In 0.1.0 every byte of a feed passed through its leader and crossed the network three more times. On 32 + 16
unselected VMs with defaults (2G/s, one scan feed, 30 s, one run) it acknowledged 1.71G/s, the scan feed's
acknowledgements took 3.2 s at the median, and a backbone feed overflowed: 3.39 network and 2.32 disk bytes per
packet, the busiest disk at 1.37 times the mean.

## Options

| Option | Result |
|---|---|
| One part per frame, to any node, then deliveries (step 2 of the plan) | Not built. The bytes-only prototype had it at 3.0 network bytes per packet and failing at 3.2G/s, and it needs the same manifests, repair and retention as per-owner parts. Its general case survives: a holder forwards the tiles that it does not own. |
| A log per node for the frames' bytes, reusing segment replication | Rejected on paper: still three copies and deliveries, and one slow feed pins shared segments. |
| Erasure-coded segments, one file per feed and node | Rejected on paper: 64 files per node to sync, about 2,000 syncs/s. |
| **One part per owner, k + 2 parity, in files shared by all feeds** | Built. 1.44 network and 1.36 to 1.41 disk bytes per packet with the scan feed included, busiest disk 1.03 to 1.09. |

Only k = min(8, nodes − 3) was measured. Smaller k would shorten rebuilds (see below) but takes a scan collector past
the 370 MB/s that one of these VMs can send.

## Departures from the plan

- **A commit needs all k + 2 parts, not k + 1.** A late part is written elsewhere. That removes two hazards (nobody
  writes the last part; a data part validated only by decoding) and the leader's completion step. The cost is
  waiting for the slowest of about 36 writes: acknowledgement p50 was 99 to 123 ms against 136 ms in 0.1.0, and about
  half of that is the time to fill a frame.
- **No groups in etcd.** Each manifest lists its nodes and tile runs (about 1 KB). Repair marks a moved part, and readers
  find it by asking. `recover` needs no new metadata.
- **No cells above 48 nodes.** A frame is split only if its parts average 4 KiB, so at 400 nodes backbone frames stay whole and
  scan frames are split. Not measured at that size.
- **Whole frames are the fallback for everything**: fewer than five nodes, small frames, fewer than three usable nodes.
  A split frame can be joined again, so the stored format has no mixed form.

## What failed on the way

1. First run, 1.18G/s and a collapse. Small cuts were still evaluated by one node "from the log". With parts, a merged
   level-17 cut gathered 100 MB; `part.read` moved 3.0 bytes per packet, more than ingest. Such cuts now go to the owners.
   That change alone was not measured; with the next run's other changes `part.read` fell to 0.005.
2. I assumed that the scan feed was limited by its send window. It was the collector's machine: 4 cores with four feeds
   were saturated, and an 8-core machine with six feeds hit the VM's network limit. A scan at 31M/s needs about 2.3
   cores and 210 MB/s. The runs now use 16 collector machines of 5 to 7 cores.
3. The first `attack` drew a scan and a flood on one collector machine (500 MB/s). The scenario now attacks consecutive feeds.
4. An announcement for a restarted owner was dropped with its failed queue, because that owner had only planned tiles. A
   test with a restart inside the 100 ms retry delay found it. Announcements now wait for the node's return.

## Where the time goes at 2G/s (28 + 16 machines, 60 ns per packet)

Collectors 19 (2.5 of it the generator), nodes 41: queries 14, system 14, validation 2.8, merges 3.0. The machines'
network tunnel takes another 47 cores. The total is no lower than 0.1.0's 56 ns on backbone traffic alone: the saved
copies and deliveries went into 34,000 part writes per second, the collectors' split, and page faults of larger caches.

At 3G/s on 320 cores (one run) nodes had 217 of 224 cores busy and the scan collector its network full: 2.59G/s.
Queries and the kernel are the next costs to cut.

## Rebuild after a loss

A lost node's parts cost k times their bytes to compute. After a power loss at 1.6G/s the scanners read 5.5 GB in the first
second and 1 to 2 GB/s for the next three, partly for queries about the previous 20 s. The busiest nodes received
335 MB/s, their limit. Slowest query: 3.9 s and 5.2 s on 28 nodes (0.1.0: 3.4 s, with an overflow). Spreading the scans over all owners
instead of the leaders, and dropping the 300 ms start delay, came between those two runs and showed no gain.
The next thing to try is a local parity per half group (8 + 2 local + 1 global): half the reads for 10% more bytes.

## The final runs collapsed

Two of three 120 s rehearsals of `52437e3` met every timing condition. The third had a 6 s backlog.
On `898e20f`, 11 of 12 runs with defaults were invalid ([the runs](scaling-898e20f.md)). The code was frozen by then.

- In six of the seven `exchange` runs the scan's collector fell behind from the first seconds. Its machine needs 290 to 330 MB/s,
  and the three that I looked at sent 270 to 300.
- In ten runs a node was marked overloaded, as early as 1 s into the run, and all ten had a query outage. In at least two, slow queries
  came first. One run without balancing had an outage too, so the detector is a trigger and not the only cause.
- In one outage, examined in detail, the rebuilds took 9 to 129 s instead of under 2 s. Scans fell from 365 to about 30 million
  packets/s with half the cores idle, and 900 to 2,900 deliveries per second were dropped, each of which needs a scan. One
  node received 180 MB/s against 135 for the others, including 20 to 35 MB/s of deliveries. My reading: its parts were
  late, were written elsewhere, and came back to it as deliveries, so a slow link gets its bytes twice. Three other outages also had one or two such nodes.
- That node was never marked overloaded. `94fbe81`, the only change of behaviour after the rehearsals, suspends the detector
  until every node has finished rebuilding, with no upper bound. It may have made the outages permanent; runs with repeated overloads also failed.
- Retention of 25 s deleted the windows that the backlog of queries still needed.

[late-nodes.md](late-nodes.md) has the causes and the fixes.
