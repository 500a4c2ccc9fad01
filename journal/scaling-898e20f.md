# Commit 898e20f on separate machines

**The full 2 billion packets/s is reachable but not reliable.** With default settings and collectors on their own machines,
`attack` was valid on 320 cores in one of five runs, and `exchange` in none of seven. Ingest carried at least 96% of the rate
in every run, and no checked answer was wrong. Most failures were [query outages](#limits).
[sizing.md](../docs/operators/sizing.md) derives requirements from these runs. The [runs of release 0.1.0](scaling-0.1.0.md)
cover 16 to 477 cores.

## Setup

- Unselected virtual machines with AMD EPYC cores and 4 GiB per core, on hosts with other tenants. Their network is a
  user-space tunnel, through which one machine sent at most 280 to 370 MB/s. Two to six clusters ran at once.
- Nodes have 8 cores. Collectors have their own machines, with three or four feeds each. Core counts include collectors,
  etcd and analysts. CPU time per packet excludes the tunnel, which takes another 40 to 50 cores.
- 64 feeds, 300 analysts, TLS, and default settings except `retention_age=25s`.
- [benchmarking.md](../docs/reference/benchmarking.md) has the scenarios' conditions and the commands.

## The full rate

These are all runs of commit `898e20f`, each of 120 s at 2 billion packets/s. Every checked answer equalled the oracle's.
The oracle checked up to level 27, or up to level 22 in the runs marked ¹.

| Scenario | Nodes + collector machines | Cores | Runs | Result |
|---|---|---|---|---|
| `exchange` | 22 + 16 of 5 cores | 256 | 5 (one ¹) | Invalid: the scan's collector fell behind from the start, and a node was marked overloaded |
| | 21 + 22 of 4 cores | 256 | 1 | Invalid: a node was marked overloaded |
| | 26 + 22 of 5 cores | 318 | 1 | Invalid: the scan's collector fell behind from the start, and a node was marked overloaded |
| `attack` | 26 + 16 of 7 cores | 320 | 1 | **Valid:** 61 ns per packet, query p99 0.34 s, largest backlog 0.9 s. The other feeds' acknowledgement p99 rose by 12%. |
| | | | 1 ¹ | Invalid: a flood's collector fell 5.5 s behind. Query p99 0.63 s. |
| | | | 3 (one ¹) | Invalid: a node was marked overloaded |

With `balance_interval=0s`, which keeps tiles and feeds where they are unless a node fails:

| Scenario | Nodes + collector machines | Cores | CPU per packet | Worst query p99 | Largest backlog | Result |
|---|---|---|---|---|---|---|
| `exchange` | 21 + 22 of 4 cores | 256 | 51 ns | 0.47 s | 1.3 s | **Valid** |
| | | | 54 ns | 0.50 s | 6.6 s | Invalid: the scan's collector fell behind |
| | | | | | | No report 2 minutes after the run |
| `attack` ¹ | 26 + 22 of 5 cores | 318 | 64 ns | Over 30 s | 1.8 s | Invalid: queries timed out from 85 s on |

Release 0.1.0 with defaults on 32 + 16 machines acknowledged 1.71 billion packets/s of `exchange` and 1.63 billion of
`attack`, in one short run each. Its scans and floods fell 25 s or more behind in `attack`.

## Limits

- **At the full rate, queries may not recover from a slow node.** In all ten runs above in which a node was marked
  [overloaded](../docs/design/membership.md), queries took 15 s or more and over a hundred were refused, often until the end.
  Rebuilding that node's tiles reads eight times its bytes over links that are already half full, and late parts and dropped
  deliveries add more traffic. One run with `balance_interval=0s` had such an outage too, so that setting is no remedy.
  In the [runs with faults](#faults), at 70% to 80% of the rate, queries recovered within seconds.
- **A scan's collector sends about 220 MB/s**, and shares its machine's link with two or three other feeds.
- At 3 billion packets/s on 320 cores, a development version acknowledged 2.59 billion, with 217 of the nodes' 224 cores busy.
  At 2 billion, about 140 cores are busy. 160 cores and 400 machines have not been tried.

## Bytes

One run each of commit `ab3e85d`, from the kernel's counters.

| Traffic | Network bytes per packet | Disk bytes per packet | Busiest disk over the mean |
|---|---|---|---|
| `backbone` only, 2 billion/s, 32 nodes, 30 s | 1.32 | 1.29 | 1.01 |
| One scan feed, 31 million/s, 10 nodes, 15 s | 7.1, and 48 for 300 analysts' queries of it | 7.2 | 1.06 |

## Faults

Single runs of `exchange` with development versions before `898e20f`. All missed a target.

| Event | Million packets/s | Nodes | Ingest | Slowest query | Target for it |
|---|---|---|---|---|---|
| One node on one core for 35 s | 1,400 | 32 | Gap of 1.5 s; a backlog of 2.06 s overflowed | 3.6 s | 3 s |
| One node at 250 Mbit/s for 35 s | 1,400 | | No overflow | 3.7 s | 3 s |
| Power loss (two runs) | 1,600 | 28 | Gap of 1.1 to 1.3 s (target 1 s); no overflow | 3.9 and 5.2 s | 2 s |
