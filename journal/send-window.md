# Keeping bulk data out of a slow link's queue

## Problem

Control messages have their own connections, but share the link. CUBIC fills its queue, so with one node
at 250 Mbit/s every call to or from it waited for seconds.

## Options

| Option | Outcome |
|---|---|
| Credits granted by the receiver in messages | Not built. A server that stops reading because its responses are unsent would never see the credits for them. The receiver also does not know its link's rate, so it needs the same delay signal. |
| BBR | Not built. Its minimum of four packets is 23 MB for 96 connections at an MTU of 60,000. |
| **A limit on `SO_SNDBUF` from `TCP_INFO`'s round-trip time** | No protocol change, and one `getsockopt` per 32 KiB |

Each connection scales its bytes in flight by (path time + 50 ms) / round-trip time, plus 4 KiB. The queue
then holds about 50 ms whatever the number of connections. A lower target would take TCP's delayed
acknowledgements of 40 ms for a queue.

`rpc_benchmark --benchmark_filter=beside`, loopback with `tbf` at 250 Mbit/s and an MTU of 60,000. Mean and
maximum of 40 small calls in ms, one run each. Throughput was 29.1 to 29.7 MiB/s in every finished run.

| Connections | 4 | 32 | 96 |
|---|---|---|---|
| No window | 67, 275 | 536, 2,222 | A call failed |
| First version | 46, 138 | 70, 243 | 280, 908 |
| With the two fixes below | 51, 210 | 56, 163 | 110, 381 |
| The same at an MTU of 1,500 | 38, 152 | 54, 214 | 117, 411 |

The first row understates a remote bottleneck, because TCP limits what it puts into a local queue.

## What failed

A path that becomes longer looks like a queue, and the window would shrink to nothing. All limited
connections therefore nearly pause at the same wall-clock time, and take an unchanged round-trip time for
the path's. A fixed probe of 400 ms got one sample at 360 ms, and made that the base. It now lasts four
round trips.

The kernel checks `SO_SNDBUF` only when it starts a packet, so small writes were appended to the last one,
up to 64 KiB per connection. `MSG_EOR` prevents that. The two fixes were measured only together.

## Cost per call

A TLS call of 30 KiB spent 45% in the kernel, half of that in wakeups, and 22% in libcrypto. Writes no
longer start coroutines, a header shares a TLS record with its data, and a connection has one timer for all
its calls. CPU microseconds per call with 16 in flight, both ends, in alternating runs:

| Call | Before | After |
|---|---|---|
| TLS, 64 bytes (two runs) | 20.8, 17.9 | 11.4, 11.2 |
| TLS, 30 KiB | 73, 73, 72, 75 | 50, 52, 52, 50 |
| TLS, 1 MiB | 1,501, 1,530, 1,574, 1,600 | 1,440, 1,516, 1,452, 1,389 |
| TCP, 30 KiB | 30, 35, 35, 28 | 34, 32, 36, 33 |
| TCP, 1 MiB | 340, 353, 371, 331 | 385, 446, 389, 413 |

Without TLS, a large call costs 17% more, probably because it is now written in fragments of 240 KiB. Lone
calls varied by a factor of two between runs, and show nothing.

Context switches were 8% of the nodes' CPU time in `reference` at 60 million packets/s. Replication
connections now run on the loops of their caller and handler, parts under 64 KiB are validated on the loop,
and a worker wakes others only while jobs are waiting. Sleeps per second, all six nodes, two alternating
runs, with the three changes measured only together:

| Threads | Before | After |
|---|---|---|
| Nodes' general loops | 8,057, 10,054 | 7,012, 8,726 |
| Nodes' workers | 1,966, 3,114 | 1,538, 2,745 |
| Collectors' loops | 717, 676 | 412, 408 |

The change in CPU time was within the noise. Two general loops instead of four gave 7,005 sleeps instead of
10,228, and 18% less CPU time on those threads, in one run; whether two suffice at 60 million packets/s per
node was not measured. Polling the loops at most once per millisecond was not built, because it would slow
every chain of dependent calls, such as a repair, to one step per millisecond.
