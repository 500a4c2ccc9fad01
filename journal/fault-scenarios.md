# Faults and overload in the benchmark

## Problem

The benchmark could kill one node, at one time, and only in a cluster that it had started. A script repeated
that for a pause or a restart, `multi_host.py` had its own timer for a slow node, and kills on several machines were
injected from outside. The failover, zone and overload targets of 0.4.0 could not be measured.

## Design

| Question | Chosen | Alternative |
|---|---|---|
| Who applies a fault on several machines | Each machine, from a schedule that the seed and start time determine. `bench-faults` runs the same `FaultInjector` as `bench`. | A command from the analysts' machine needs a listener with credentials on every server. A second injector in Python would repeat the logic. Neither was built. |
| Finding the publisher | Every machine asks 0.5 s before the step | Asking at the step lets a late machine see the successor, and pause it too |
| Short runs | `--duration` scales the times, as it already did for `attack` | A separate factor can contradict the duration |
| The kill of a scaled run | Before the seal of the largest level that seals near that time; the report names it | At 60 million packets/s, level 27 first seals after 36 s |
| A query that spans two faults | Counts where its midpoint is | By its send time, a query that a pause stalls would count for the step before |
| Calls and bytes | `/metrics` at the start, at the end and before each kill | Sampling each second adds 400 requests per second to `wide` |
| Mark-downs and rebuilds | Two new counters | The log lines were about to change |
| Another build | Runs its own `up` and `simulate` | See below |
| The length of `overload` | 180 s: at a goodput of 80%, the backlog ends after 150 s | |
| Its time to recover | The report's own timing rules, applied to the queries after each second in turn | The last slow query is often an unrelated outlier, which a p99 permits |

The generator, the analysts, the probes and the validity rules are unchanged, with two exceptions that only add
violations: a fault that was not applied, and a node that does not return after its start. `overload` overflows the
buffers by definition, so it is never valid. A rate change only maps times to sequence numbers differently.

## What failed

- `--binary` first started the other build's nodes from this build's configuration. 0.3.0 refused the credential
  table of version 3.
- The first kit for separate machines put the libraries of `perf` on `LD_LIBRARY_PATH`. One was a `libpython`, and
  `import ssl` failed on every machine. A rehearsal in network namespaces found it.

## First runs

At f88ab4e4, on eight cores of a busy machine, scaled, without the oracle, one run each. None was valid, and no run
without faults was made at the same rate.

| Run | Slowest query | Refusals | Notes |
|---|---|---|---|
| `rolling-restart --rate 40M --duration 60s` | 20 s | 181 | The first refusals are 503 from a node that is starting. The sixth node was not `safe_to_stop` before the end. |
| `resize --rate 40M --duration 60s` | 41 s | 2,976 | Evaluations lacked processors once six nodes had joined. After `drained`, `healthy` and their stop, the removal was refused: `node=6 still stores segments`. |
| `two-node-loss --rate 30M --duration 24s` | 1.5 s | 0 | Acknowledgements resumed after 0.5 s |

## Known inaccuracies

- A removal that fails after its nodes have stopped also reports them as lost.
- A killed process's counters miss its last 0.5 s, and a restarted one's CPU time up to 1 s.
- After a restart or an addition, `disk` uses the nodes' own counts, which omit spill files and logs.
- Faults hit nodes, never etcd members. The earlier `--confine-time` also slowed the host's member.
- A rolling restart and a removal need all nodes on one machine, because their steps wait for each other.
