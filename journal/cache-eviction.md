# Evicting by memory and value

## Problem

Release 0.1.0 dropped cached layers, encoded windows and log records after 24 s, just beyond the 20 s that
the benchmark's analysts look back. A window of a minute ago was rebuilt from the log while memory was
free. `bench/old_windows.py` shows it: the first request about a level-27 window 50 s old cost 6.4 to
7.0 ns per packet, and later ones about the same window 0.2 to 0.7.

Keeping more is not free. The first touch of a page costs 3 to 4.6 ns per byte on these virtual machines
([allocator.md](allocator.md)), once per process.

## Options

| Option | Outcome |
|---|---|
| No age limit; evict by value | Chosen. The same request costs 0.46 to 0.65 ns. |
| Free layers below the retention floor | Chosen. Nobody can query them, and without it a cluster with `retention_age=25s` would fill its memory for nothing. An owner asks for a feed's floor once per level-27 window, because the floor moves no faster. |
| Send the floor with each delivery | Not built: the delivery protocol was being replaced. It would save about 480 calls/s at 2 billion packets/s on 32 nodes. |
| Evict only when a reservation fails | Not built. Reclaimers run in a fixed order, so a full store would make every burst flush the small, hot scan caches first. Old windows now leave a quarter of the budget free. |
| Pack old level-25 layers | Not built. A packed block spends 32 bits on each destination, so I estimate 7 instead of 12 bytes per link, for a pass over every link. |
| Keep the 5% limit on all superseded layers | Tried first, then dropped; see below. |

The value is `links to decode × sqrt(packets) / bytes / idle time`. An analyst who draws levels uniformly uses a
given level-25 layer eight times as often as one of level 22, which argues for the packets themselves instead of
their root. But analysts also prefer recent windows more strongly than `1 / idle time` says, and the full factor
would keep level 22 only a tenth as long as level 25. The root is a judgement; no other exponent was measured.

The scan and tail caches had a lifetime of 1 s, which was all that kept them small. They now have limits of 128 and
32 MiB.

## Level 22: a wrong guess

I first kept the limit of 5% for superseded layers, because parts can replace them. On 28 machines at 2 billion
packets/s that was 7 s of level 22, and the part cache held 11 s. The nodes read 0.45 to 0.66 bytes per packet from
disk with 10 GB free on each. Level 22 now competes for the whole store.

One run of `exchange` each, 45 s, on different machines and with other changes between them:

| | Limit of 5%, 28 nodes | No limit, 22 nodes |
|---|---|---|
| Nodes' cores, seconds 12 to 24 (of which system) | 78 (25) | 87 (36) |
| Nodes' cores, seconds 34 to 44 | 73 (17) | 68 (17) |
| Decoded part bytes, seconds 34 to 44, GB/s | 5.2 | 3.5 |
| Disk reads then, GB/s | 1.8 | 1.2 |
| Resident memory of all nodes, GB | 151 | 236 |

So it costs about 10 cores while the heap grows, and saves about 5 afterward. I had predicted 6. It loses in a run
of 45 s and about breaks even in one of 120 s; a service runs for longer. At a low rate it only costs: with
6 nodes of 1 GiB at 36 million packets/s on a loaded machine, the nodes took 50 and 51 ns per packet against 48 and 45,
and the p99 of `earlier_merged` was 29 and 14 ms against 35 and 34. Peaks were 731 MB against 666.

## Filters

Omitting one source cost 1.0 ns per packet against 0.44 for a whole query, and 3 to 4 ns on first use, because
each job copied all other links twice into new memory. Each change by itself, at level 27:

| Change | Request | Before, ns per packet | After |
|---|---|---|---|
| A source filter only divides the key ranges | One source omitted | 0.9 to 1.0 | 0.40 to 0.47 |
| | One source | 0.28 | 0.10 |
| A destination filter applies to the streamed sum | One destination omitted | 1.0 | 0.50 |
| | One destination | 0.31 | **0.73** |
| Only if it accepts at least a sixteenth of the addresses (chosen) | One destination | 0.31 | 0.31 |

Grouping by /24 already cost no more than a plain query, and histories were mostly answered from cached summaries.

## The roofline of a cold read

| Step | Basis | ns per `backbone` packet |
|---|---|---|
| Read 0.96 bytes with `O_DIRECT` | 0.4 to 2 ns per byte | 0.4 to 1.9 |
| Decode 0.156 links | 5 ns per link | 0.8 |
| Sum from level 20 to 25 | [cascade-levels.md](cascade-levels.md) | 1.4 |
| Evaluate | Measured when cached | 0.45 |
| Total | | 3.0 to 4.6 |

Measured: 3.5 to 4.0 ns at level 27, against 5.7 to 6.1 in 0.1.0. Going lower needs faster kernels, or stored level-25 layers, which
would add about 0.35 bytes per packet to the disks. In time, a disk of 1 GB/s supplies about a billion packets/s.

After a restart, each node fetched its own parts through a request to itself, because none was known to be
committed. Reading them directly took level 24 from 5.7 to 6.6 ns to 4.1 to 4.6, on a loaded machine.

Parts stay with the owners of their time, so the placement history lost its 24 s limit too. It is in memory:
after a restart, a node sends old cuts to the current owners, which fetch the moved tiles' parts.
