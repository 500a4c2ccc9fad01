# Standbys, hedges and the CPU work together, on 32 cores

## Question

Each mechanism was measured on 8 contended cores. Do they hold together on a whole machine, and is it time for separate machines?

## The first version collapsed

0a2bfc9f, `failover --rate 240M --checks 0`, 120 s, on a machine that ran nothing else but waited for its host. 23 to 24 of the 32 cores were busy on average.

| Run | Wait for the host, core-seconds | Slowest query before the kill | Refusals | Longest acknowledgement gap | ns per packet |
|---|---|---|---|---|---|
| 1 | 1,482 | 12 s | 2,397 | 4.5 s | 109 |
| 2 | 551 | 1.1 s | 3,177 | 3.5 s | 101 |
| 3 | 443 | 0.39 s | 1,150 | 2.5 s | 99 |

After the kill, queries took 24 s or more in every run, and the cluster did not recover before the next fault. The runs on 8 cores had not shown this.
One cause was that standbys chose different scanners for one range, and so reconstructed it several times ([standby-layers.md](standby-layers.md)). The overload detector
could also remove further nodes during the rebuild ([hedged-shards.md](hedged-shards.md)).

## After those fixes

ca95de75, alternating with 0.3.0, without the oracle. **The rate is lower, the faults are scaled to 60 s and the host was quieter, so this does not show that the collapse is gone.**

| `reference --rate 200M`, ns per packet | 0.3.0 | ca95de75 |
|---|---|---|
| All | 93.4, 84.7, 80.4 | 83.1, 76.4, 72.7 |
| Collectors, with the generator's 4 | 26, 25, 24 | 24, 23, 22 |
| Evaluation | 37, 38, 36 | 34, 32, 31 |
| p99 of one feed's windows, ms | 199, 113, 93 | 253, 161, 117 |
| p99 of open windows, ms | 388, 305, 256 | 684, 220, 169 |

That is 0.89 to 0.90 of the CPU time, against a target of 0.5, and the p99 of single feeds is higher in every pair. Evaluation is still the largest item.

| `failover --rate 200M --duration 60s` | Slowest query, s | Acknowledgement gap, s |
|---|---|---|
| Before the kill | 0.16, 0.14, 0.16 | 0.27, 0.20, 0.19 |
| Kill | 0.36, 0.51, 0.68 | 0.23, 0.19, 0.26 |
| Restart | 0.72, 0.47, 0.46 | 0.24, 0.19, 0.21 |
| Paused publisher | 1.86, 1.66, 1.63 | 0.69, 0.64, 0.65 |

Nothing was refused. The paused publisher misses the target of 1.5 s.

## The first command again

c105268b, `failover --rate 240M --checks 0`. The host was quiet, so only 17 to 19 cores were busy, and the two series are not equal tests. Nothing was refused.

| Run | Slowest query after the kill, the restart and the pause, s | Longest acknowledgement gap, s | Worst p99, s | ns per packet |
|---|---|---|---|---|
| 1 | 3.33, 0.91, 3.43 | 1.04 | 1.14 | 81 |
| 2 | 0.65, 0.45, 1.67 | 0.73 | 1.03 | 73 |
| 3 | 1.11, 0.72, 1.68 | 0.67 | 0.45 | 73 |

Only the third met the timing conditions. The pause costs about 1.7 s whatever the rate, which suggests a chain of timeouts rather than work.

## Worse runs on a contended host

2d2e39ac, one run each, with the oracle. Every checked answer was exact.

| Run | Slowest query, s | Refusals | Longest acknowledgement gap, s | ns per packet |
|---|---|---|---|---|
| `reference --rate 200M` (valid) | | 0 | | 87 |
| `failover --rate 200M --duration 60s` | 15 | 195 | 2.2 | 100 |
| `zone-loss --rate 160M` | 11; every level after 26 | 15 | 0.6 | |

So a failure near saturation still collapsed queries. The larger takeover copies of 1bca751a were not ruled out as a cause.

## Decision

No separate machines were borrowed. One machine already shows the misses that they would show, so no question is left that only they can answer.
