# Where the CPU time stands

3fb30c3e against a80318c, alternating on 32 cores, without the oracle. The target is 0.5.

| ns per packet | a80318c | 3fb30c3e | Ratio of medians |
|---|---|---|---|
| `reference --rate 300M --duration 30s` | 78.0, 68.9, 68.0 | 62.1, 55.7, 56.3 | 0.82 |
| Evaluation | 27.5, 26.8, 27.3 | 24.8, 22.4, 22.8 | 0.84 |
| Collectors | 24.7, 25.2, 24.3 | 21.6, 20.4, 20.4 | 0.83 |
| `scanner --rate 96M --duration 24s` | 179, 180, 177 | 175, 168, 173 | 0.97 |

The new code also runs standbys and rollups. In `reference`, every class's p99 was lower in every pair, except for two of subsets (435 against 357 ms, and 172.4 against 172.2) and one of earlier windows (138 against 137).
In `scanner`, that of single feeds was higher in all three, by 11 to 23 ms. [layer-marginals.md](layer-marginals.md) and [cold-cores.md](cold-cores.md) say why the rest did not come.

## Overload and 3,000 analysts

980bcf30 on a host that made the 32 cores wait for 719, 774 and 345 core-seconds in runs of about 100 s, so all three are worse than a quiet machine would give.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `overload --rate 200M --duration 54s`: goodput, percent | 187 | 189 | 173 |
| Seconds until the timing conditions held | Not by the end | 5 | 6 |
| `reference --analysts 3000 --rate 200M --duration 25s`: refusals | 5,537 | 5,965 | 116 |

Ingest kept up with twice the rate, so this overloaded the queries and not the collectors.
