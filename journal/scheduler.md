# One scheduler

Figures are from a shared 32-core Zen 5 virtual machine whose load average was 15 to 110, so compare
them only within a table.

## Problem

Release 0.1.0 decided what runs next in about ten places: strict priorities in the worker pool, five
admission queues, a rule that tripled their slots for 4 s after a failure, a rule that made the
publisher urgent when four evaluations were queued, and a 1 s handicap for background scans. Jobs had no
owner, so ten costly analysts were 10/11 of the query queue. Nothing was cancelled, and listings and
responses were not admitted at all: thirty listings stopped ingest for 26 s.

## How a context travels

| Option | Outcome |
|---|---|
| A parameter of every coroutine | Not built. It changes most signatures of five libraries, and one omission silently loses the context. |
| Asio's cancellation slots | Not built. They carry no class or principal, and they throw from any `co_await`, which no service was written for. |
| **An executor that sets a thread-local context around each resumption** | No call site changed. `cluster.call` is not a coroutine, and can still read it. |

The executor is 24 bytes, which `any_io_executor` stores inline. Its copies were 0.2% of a node's
profile. One trap: `co_spawn` completes inline, inside the callee's scope, so a caller without a context
inherited the callee's until it next suspended. `run_on` restores it.

Cancellation is cooperative, and makes a step return an error. A predicate that skips steps was rejected:
a shared deadline can be extended after it has passed, and the load would then succeed without some layers.

## Order within a class

Start-time fair queueing gives a newcomer 1/11 of the processors beside ten costly loops, so its latency
rises elevenfold. Serving the least recent usage gives it everything until it has used as much as they
have. Only the second was built. The newest merged cut would then rank as one more heavy user, although
most queries wait for it, so shared work counts as 32 principals.

Choosing the class by virtual start time failed the first test: an ingest job waited behind a seal and a
query because of a debt of microseconds. Classes are chosen by the finish time of a typical job.

Three nodes on two cores each, 8 feeds at 15 million packets/s, 300 analysts, 35 s. Ten more analysts
loop over filtered level-27 full exchanges, /24 groups, histories, drill-downs and `top=10000`. p99 in ms:

| Run | Newest merged | Earlier merged | Single feed | Open | Subset | Costly answers |
|---|---|---|---|---|---|---|
| No costly analysts, cores to themselves | 11 | 36 | 54 | 19 | 117 | |
| Ten, cores to themselves | 20 | 63 | 131 | 17 | 188 | 514 |
| Ten, cores shared with other jobs | 21 | 122 | 199 | 21 | 740 | 376 |
| 0.1.0, ten, cores shared with other jobs | 54 | 367 | 487 | 84 | 1,210 | 287 |

One run each. The subset class has about 100 queries, so its p99 is its maximum. The last two rows also
differ in their data path. A first attempt at 25 million packets/s, on cores that other jobs had
saturated, was overloaded even without costly analysts.

## Admission

Separate queues for small and large cuts kept large ones from blocking small ones, but a light analyst's
large query still waited for a costly one to end. Two thresholds on one semaphore replace them: leave as
much free as you take, and fill only half if you are always busy. The same class admits response memory,
request bodies and boundary reads.

Usage was first charged only when a permit was released. With 100 costly analysts on three nodes of
384 MiB, those still waiting for their first slot ranked ahead of everyone: the others' p99 was 19 s for
the newest merged window, and over 1% of single-feed queries were refused. Counting the present wait, and
refused ones, gave 0.64 s and 2.8 s, with 13 refusals instead of 25. That still misses 1 s. Ten costly
analysts on those nodes leave 18 and 159 ms. The peak was 265 MiB. One run each.

Exports held one of three slots and 1/16 of the memory while their client read. They now hold a slot until
their first byte, and their read-ahead doubles only while the client is waiting for it.

An upload that reserved its `Content-Length` on arrival let stalled clients evict the caches. Charging
bytes as they arrive can deadlock among honest clients. A body therefore reserves all of its size, but only
after 16 KiB, and loses it if it stalls while others wait.

Three nodes of 2 GiB, 2,632 level-17 windows in each of 4 feeds, after a restart:

| Load on one node | Slowest acknowledgement | Slowest query | Peak memory | 0.1.0 |
|---|---|---|---|---|
| None | 0.01 s | 0.01 s | 1,010 MiB | |
| 30 clients list 10,240 windows in a loop | 0.08 s | 0.04 s | 1,010 MiB | Ingest stopped for 26 s; 4 GB |
| 1,000 pipelined `top=10000`, unread | 0.03 s | 0.02 s | 1,010 MiB | 2.3 GB against 1 GiB |
| `feeds=0-1023` 9,000 times, 1,000 stalled uploads, 8,300 idle connections | 0.23 s | 0.02 s | 1,108 MiB | Ingest paused for 2.3 s; `/healthz` reset |

The last column is from the original reports, and was not measured again.

## Cost

`reference` at 60 million packets/s for 22 s, six nodes of 2 GiB, without the oracle. The nodes' CPU time in
ns per packet, in alternating runs: 58.9, 58.1 and 60.7 for 0.1.0, and 56.4, 58.1 and 57.3 with the scheduler
and the new RPC layer on 0.1.0's data path. Query latency followed the machine's load, which rose during the
runs: the single-feed p99 was 128, 449 and 510 ms, against 87, 717 and 1,365 ms.

## Noticing a disconnect

A FIN does not tell a closed socket from a half-closed one, and scripts that half-close must keep
working. Every response begins with `HTTP/1.1 `, so the server sends those nine bytes early, and a closed
socket answers with a reset.

The first version passed its test and cancelled nothing: eight abandoned histories kept 7 cores busy for
2.5 s. After one end-of-file, Asio waits for another edge instead of reading again, so the probe was never
sent. The test had been cancelled by a failed write. With the fix, 14 busy cores fall to 0.5 in the first
half second.

## Open windows of named feeds

The publisher paces the open frontier by the cost of the levels that `feeds=all` asks for. A query for
named feeds advanced it at no cost, so each got a new cut. It now counts as demand for its level. This
evaluates a merged cut that nobody may want; pacing by the cost of the named cuts would avoid that, but
needs every coordinator to report to the publisher.

One scan feed at 1 million packets/s, with 15 such level-27 queries per second for 15 s, one run each: 0.1.0
evaluated 59 cuts and its nodes used 0.093 core-seconds per query; now they evaluate 10 and use 0.026. No
query took 1 s in either run.
