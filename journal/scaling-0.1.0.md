# Release 0.1.0 on separate machines

On 32 unselected machines of 8 cores, the [`exchange` scenario](../docs/reference/benchmarking.md) was valid at its full
**2 billion packets/s in two of four runs**, with 64 feeds, 300 analysts, three copies and TLS: 51 to
52 ns of CPU time per packet and a query p99 of at most 0.54 s. In the other two, the scan feed fell more
than 2 s behind.

## Setup

- Virtual machines with AMD EPYC cores (AVX-512) and 4 GiB per core, on hosts with other tenants. Their
  speeds differ by up to a factor of 2, and their network is a user-space tunnel. With all machines
  sending, each carried 84 to 526 MB/s.
- **Each collector runs on the machine of its feed's leader**, which saves 0.78 of 3.4 network bytes
  per packet. The scan feed has a dedicated machine. Core counts include collectors, etcd and analysts.
- Memory is touched before the traffic starts, which is not
  counted.
- CPU time excludes the tunnel, which the busy share includes.

## The full rate

Each row is one run of 120 s of commit `1e5f14f`, on 32 newly started machines. All 55 checked answers of
each run equalled the oracle's, and no query was refused. Other tenants took at most 0.9 cores of a machine.

| Run | CPU per packet | Busy | Worst query p99 | Slowest seal to answer | Largest backlog | Result |
|---|---|---|---|---|---|---|
| Limit | | | 1 s | 5 s | 2 s | |
| 1 | 51 ns | 56% | 0.52 s | 1.6 s | 1.05 s | **Valid** |
| 2 | 55 ns | 59% | 0.51 s | 2.6 s | Over 7 s, and growing | Invalid |
| 3 | 52 ns | 57% | 0.54 s | 1.4 s | 1.07 s | **Valid** |
| 4 | 53 ns | 57% | 0.55 s | 1.4 s | 2.17 s | Invalid |

The limit is the network of the scan's machine, which must send about 316 MB/s. In run 2 it fell to
200 to 300 MB/s near the end. The other 63 feeds stayed within 1.8 s in every run. A dedicated feed does
not move to a faster machine.

## Other sizes

![Rate against cores](scaling-0.1.0.png)

`bench/plot_scaling.py journal/scaling-0.1.0.csv journal/scaling-0.1.0.png` draws this, with Debian's `python3-matplotlib`.

These runs of 120 s used earlier commits. The larger ones used the fastest of 42 machines, by a 4 s test
of network and processor. Memory settings varied, and runs below 128 cores had no `dedicated_feeds` or
`preferred_feeds`.

| Machines × cores | Million/s | CPU per packet | Worst query p99 | Largest backlog | Valid runs | Commit |
|---|---|---|---|---|---|---|
| 4 × 4 | 32 | 172 ns | 0.47 s | 0.59 s | 1 of 1, which reached level 25 | `5b5c960` ¹ |
| 4 × 4 | 40 | 164 ns | 1.59 s | 0.70 s | 0 of 1 | `6359158` |
| 8 × 8 | 300 | 80 ns | 0.82 s | 1.14 s | 1 of 1 | `6359158` |
| 8 × 8 | 350 | 70 ns | 0.75 s | 1.47 s | 1 of 1 | `5b5c960` |
| 8 × 8 | 400 | 75 to 76 ns | 2.01 s; refusals | 2.62 to 3.66 s | 0 of 2 | `5b5c960` |
| 16 × 8 | 1,000 | 51 ns | 0.76 s | 1.33 s | 1 of 1 | `5b5c960` |
| 24 × 8 | 2,000 | 48 ns | 0.93 s | 2.15 s | 0 of 1 | `fa8fade` |
| 26 × 8 | 2,000 | 48 to 51 ns | 0.65 to 1.00 s | 1.46 to 2.17 s | 1 of 3 | `5b5c960` to `fa8fade` |
| 28 × 8 | 2,000 | 52 ns | 0.74 s | 3.88 s | 0 of 1 | `6359158` |
| 32 × 8, feed rates spread 8:1 ² | 2,000 | 48 ns | 0.54 s | 1.69 s | 1 of 1 | `5b5c960` |

¹ Builds named `5b5c960` were development versions just before that commit.
² `--rate-spread 8`, with the scan on feed 27, which has about the mean rate.

The valid rates are 2.0, 5.5, 7.8 and 7.8 million packets/s per core at 16, 64, 128 and 256 cores, and
9.6 at 208. Efficiency does not fall with size; it is low in small clusters because the analysts cost
much the same at any rate. Higher rates were not tried from 128 cores up.

Fewer cores are limited by the network. At 2 billion, at least 130 cores are busy, 40 to 47 of them in
the tunnel. The first condition to fail is the backlog, at a leader with a congested link.

## Unequal machines

Eight machines of 8 cores and two of 4 had the same `weight`, so only the
balancer could tell them apart. Each run had 19 feeds and lasted 50 s
after `--warm-up 40s`, on a development version shortly before commit `e3e02ae`.

| Traffic | Balancer | Worst query p99 | Slowest seal to answer | Refused | Result |
|---|---|---|---|---|---|
| 700 million/s, `--profile backbone` | Off | 3.05 s | 5.5 s | 0 | Invalid |
| | On | 0.56 s | 1.5 s | 0 | **Valid** |
| 480 million/s with the scan | Off | 1.88 s | 5.4 s | 0 | Invalid |
| | On | 1.37 s | 4.1 s | 0 | Invalid |
| 560 million/s with the scan | Off | Over 22 s | 18 s | 513 | Invalid |
| | On | 1.46 s | 3.6 s | 0 | Invalid |

With the scan and the balancer, only single-feed and feed-subset queries missed. Tiles left the small
machines 8 to 37 s into the warm-up.

## Failure at peak

One run each of 45 s, at 1.6 billion packets/s on the machines of run 1, with commit `1e5f14f`. The fault
hits a node that leads two feeds, about 0.5 s before a level-27 seal; the disk limit spans several seals.
The node's collectors run elsewhere, and analysts connected to it are included. No query was refused, and
all 55 checked answers of each run were exact.

| Event | Longest gap in acknowledgements | Slowest acknowledgement | Slowest seal to answer | Slowest query |
|---|---|---|---|---|
| Target | 1 s | 2 s | 5 s | |
| Power loss | 0.90 s | **2.5 s** | 2.9 s | 3.4 s |
| Pause of 10 s | 0.91 s | 1.6 s | 2.4 s | 3.4 s |
| Partition of 10 s | **1.09 s** | 1.5 s | 3.7 s | 4.3 s |
| Disk limited to 20 operations and 5 MiB per second, for 20 s | 0.97 s | 1.5 s | 1.3 s | 1.7 s |

Detection takes 0.6 s and a takeover 0.1 to 0.2 s. A feed then catches up while the tiles are rebuilt;
after the power loss, one did so too slowly for its collector's buffer. After a node is lost, some
queries take over 1 s for 4 to 7 s. The run with the slow disk stayed valid.

Growing from 32 selected nodes to 40 also stayed valid (commit `5b5c960`). The longest gap was 0.4 s and
the slowest query 1.6 s, and the new nodes had their share of the tiles 9 s after they joined.

## Many nodes on one machine

```sh
bench/scale.py --nodes 8,32,128,400 --idle-seconds 2 -- reference --rate 16M --duration 20s --checks 0
```

One run each of commit `2b08ca7` on 32 Zen 5 cores, with 64 feeds, 300 analysts, 192 MiB per node and
default settings. At this low rate, queries and idle work are most of the CPU time per packet. Above
48 nodes, calls go through [relay groups](relay-groups.md).

| Nodes | 8 | 32 | 128 | 400 |
|---|---|---|---|---|
| CPU per packet, ns | 393 | 404 | 548 | 681 |
| Calls per million packets | 390 | 510 | 800 | 1,500 |
| Worst query p99, ms | 195 | 124 | 156 | 262 |
| Threads per node | 15 | 13 | 13 | 13 |
| Sockets per node: mean, most | 95, 102 | 246, 294 | 209, 465 | 144, 947 |
| Largest resident size, MiB | 150 | 144 | 96 | 81 |
| Idle CPU per node, percent of a core | 2.8 | 1.5 | 1.1 | 0.8 |
| etcd requests per second | 24 | 79 | 146 | 148 |
| etcd cores | 0.2 | 0.4 | 0.7 | 0.8 |
| Tiles per node: fewest, most | 512, 512 | 128, 128 | 32, 32 | 10, 11 |
| **One uncached query: CPU ms, latency ms** |  |  |  |  |
| 1 feed, level 20 |  | 14, 23 | 12, 15 | 33, 20 |
| 4 feeds, level 22 | 53, 21 | 93, 21 | 163, 20 | 308, 25 |
| 63 feeds, level 17 | 142, 38 | 212, 36 | 241, 40 | 221, 31 |
| 63 feeds, level 19 | 534, 86 | 694, 65 | 747, 56 | 706, 44 |
| 63 feeds, level 20 | 349, 54 | 507, 49 | 835, 60 | 1,477, 82 |
| 63 feeds, level 22 | 1,582, 162 | 867, 75 | 1,083, 79 | 1,653, 111 |
| 63 feeds, level 22, `index=open` | 599, 108 | 904, 84 | 1,264, 109 | 1,128, 77 |
| 63 feeds, level 22, `metrics=all` | 4,006, 526 | 2,226, 165 | 3,179, 194 | 5,273, 246 |

At 48 million packets/s, 400 nodes are short of CPU time but do not collapse. The backlog reached 4.9 s
at the start and then drained, the query p99 was up to 5.1 s, no query was refused, and all 35 checked
answers were exact. Neither run lasted until a level-27 seal.

```sh
trafmat bench reference --nodes 400 --feeds 16 --memory-limit 192MiB --rate 20M --duration 120s
```

With only 16 feeds, 400 nodes reach that seal. One run of commit `e3e02ae` with default settings was
**valid**: level 27 was answered 1.9 s after its seal, the worst query p99 was 0.58 s, and all 55 checked
answers were exact. No node was marked down. The longest ingest stall was 0.99 s, against a target of 0.25 s.

## 400 machines

**On 400 small machines, two of five runs answered within 5 s of a seal. All missed the query p99 of
1 s and the longest stall of 250 ms.** An evaluation waits for its busiest tile owner, and a few
one-core machines were saturated while the median was 20% busy.

The cluster had 477 cores: 332 machines of 1, 63 feed leaders of 2 with their collectors, the scan
feed's leader with 4, three etcd members of 3, and the publisher and analysts on 6. The traffic is the
`exchange` scenario at a lower rate, with TLS and 300 analysts. After a warm-up of 15 s, each run
lasted 42 or 46 s and had one level-27 seal of all 64 feeds, including the scan's 53.7 million
destinations.

| Million/s | Tile owners | Stall: p99, longest | Slowest seal to answer | Query p99 by class | Refused |
|---|---|---|---|---|---|
| Target | | 250 ms at most | 5 s | 1 s | |
| 170 | 331 | 103, 458 ms | 3.0 s | 0.8 to 2.8 s | 0 |
| 160 ¹ | 331 | 368, 1,628 ms | 6.2 s | 3.6 to 3.9 s | 6 |
| 160 | 399 | 88, 297 ms | 4.5 s | 4.2 to 5.7 s | 19 |
| 160 | 399 | 217, 643 ms | 13 s | Over 16 s | 320 |

¹ One machine lost its connections to several others during this run.

- A stall is the report's `frame_latency`. The oracle checked the first run only: all 55 answers, up
  to level 27, were exact.
- All runs set `balance_interval=0s`, `failure_timeout=2s` and `preallocated_memory`. With 331 owners,
  the machines that had been busiest had `weight=1`. **One run with default settings at 384 million
  collapsed**: queries stalled and nodes were marked down 77 times.
- The code was a development version shortly before commit `0ada671`. The
  [fixes that followed](relay-groups.md#on-400-machines) have run only on one machine.
