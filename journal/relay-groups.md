# Four hundred nodes

## Problem

400 local nodes answered exactly but collapsed under load. At 48 million packets/s with 300 analysts
on an otherwise idle machine (commit `4539583`), ingest was 6.8 s behind after 24 s and had still not
finished 36 s later. These message counts grew with the node count N or with N times the F feeds:

| Work | Calls before | Calls now |
|---|---|---|
| Coordinator of a cut above 2^22 packets | 800 | 40 |
| All nodes, for such a cut with few links per owner | 800 | 420 |
| Tails of the open windows, per frontier | 25,600 | 1,280 |
| Full exchange | 160,000 | 16,800 |
| Connections for deliveries | 25,600 | 6,700 |

The counts are derived. The changes were measured only together, and time allowed few runs.

## Options

- **Fewer tile owners.** Simplest, but 64 owners of 192 MiB cannot hold 64 feeds. Not built.
- **Read more cuts from the log.** Estimated to break even near 2^24 packets, but a scan window of
  that size would take seconds on one node. Not built.
- **A fixed tree.** Its 20 inner nodes would do what 16 coordinators did before. Not built.
- **Relay groups**, where the relay depends on the caller's position. Chosen.

A relay takes over small shards because their bounds are useless: 400 residual bounds of 2 exceed
the hundredth degree of a level-23 window. Reports are added without pruning, so the plan is the
same as without relays. The limit of 2^14 links is an estimate and was not tuned.

## On one machine

| Change | Evidence |
|---|---|
| Small nodes keep freed memory | Page faults and purging were about a quarter of a profile of 128 nodes. Without purging the run took 573 instead of 977 ns per packet. Both ran under `perf` on an overloaded machine. |
| One running evaluation per 96 MiB | 128 nodes at 16 million packets/s, which got about 7 cores. Before: 1,659 refusals, 1,441 ns per packet, a 14.7 s backlog, and no recovery within 40 s. Evaluations evicted each other's scans, and 4.5 GB were read from a log of 0.5 GB. After: no refusal, 601 ns, 1.8 s, recovery in 1 s, and a query p99 of 12 s. One run each, with different background load. |
| The second successor gets a quarter of the heartbeats | 6,400 to 4,000 per second. Idle CPU time varied more between runs (3.3 to 4.7 cores) than this could change it. |
| Credential polls are limited to 40 per second | etcd: 214 to 142 requests per second, and 1.4 to 0.8 cores |

With a load average of 250 from other jobs, 128 nodes on the final code still refused 159 queries and
overflowed a collector buffer.

Two wrong turns cost most of the time. `perf record COMMAND` attaches to each of 5,000 threads and
made a run collapse by itself; `perf record -a` does not. And the estimate of 17 µs per message holds
only for a warm process: an idle node spends about 0.4 ms per heartbeat, much of it to program timers.

## On 400 machines

[scaling-0.1.0.md](scaling-0.1.0.md) has the results. A rehearsal on 52 machines with 16 feeds had a
query p99 of 0.47 s without the scan feed and 4.2 s with it. Full exchanges then got their own
connections; that gain was not measured.

| Run | Settings | Outcome |
|---|---|---|
| 1 | Defaults, 384 million packets/s | Queries stalled after 10 s. The balancer moved tiles, nodes were marked down 77 times, and ingest fell 5 s behind. Stopped without a record. |
| 2 | 160 million, no balancing, 2 s failure timeout, preallocated memory | The slowest query of each second was about 0.7 s for 24 s, and then up to 6.4 s. |
| 3 | Meant to test weights, but the edit matched no line | A repeat of run 2, and much worse |
| 4 | The 68 busiest machines own no tiles | One machine lost its tunnels in the first seconds. |
| 5 | The same, 170 million | The best run |

The median machine was 20% busy, and one to ten were saturated at any time. Delays in opening tunnels
were the first suspect, but 64 new connections took at most 54 ms. The causes were these:

- **Roles coincided.** The busiest machines were shared relays for deliveries that the hash had also
  made coordinators or readers of the log. These roles now have separate ranges of nodes.
- **Bursts of TLS handshakes.** Nodes with almost no traffic were saturated for 2 to 3 s, while
  connection counts rose. A node that checked whether a merged window had sealed opened 64
  connections, and `status` opens 400. Both now go through the publisher's node. This cause is
  inferred, not profiled.
- **One slow node removed its callers.** It answered its predecessors on open connections and no one
  else, so about 50 healthy nodes marked themselves down within 3 s. The third caller now blames it.
- **The publisher** used 0.7 cores, plus one for its tunnel, mostly to poll 64 leaders every 50 ms.
  It now polls every 250 ms.

None of these four changes has run on 400 machines. Still open: each delivery is its own call, 64,000
to 78,000 per second and hop, and a scan feed's followers are as small as any other machine.

## Through a level-27 seal with default settings

400 local nodes of 192 MiB ran `reference` with 16 feeds at 20 million packets/s for 120 s (commit
`e3e02ae`, one run). 64 feeds would have needed 430 s. The run was valid: 55 exact answers, level 27
answered 1.9 s after its seal, a worst query p99 of 0.58 s, and 680 ns per packet. No node was marked
down and no tile moved. The longest ingest stall was 0.99 s, against a target of 0.25 s.

## Partial first windows

400 local nodes took 24% more CPU time than release 0.1.0. They served 99,824 `tile.scan` requests in 18 s instead of 21,177, over twice the connections. The
difference was three times 400 owners times 64 feeds: every 5 s, the peak interval begins inside a window of each feed, and relays shared only the last partial window.
I first planned to read such cuts from the log on few nodes, before I found that the relay only lacked this case.

With that and [fewer page faults](allocator.md), `bench reference --nodes 400 --feeds 64 --rate 16M --duration 16s` in three alternating runs on an idle machine, ns per packet:

| Memory per node | This release | 0.1.0 |
|---|---|---|
| 384 MiB | 535, 609, 593 | 700, 570, 541 |
| 192 MiB | 606, 656, 616 | 651, 569, 579 |
