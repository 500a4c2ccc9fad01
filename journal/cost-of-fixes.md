# What the correctness fixes cost

`b1daba5` against 0.2.0 (`328751a`), both built with `make build`, on a separate 32-vCPU virtual machine (AMD EPYC) whose host has
other tenants. Each scenario had three alternating runs of each commit, 0.2.0 first, without a warm-up. Cells are the median and
the range.

## `reference`

`build/trafmat bench reference --rate 200M --seed 7 --json report.json`

| | 0.2.0 | `b1daba5` |
|---|---|---|
| Valid runs | 3 | 3 |
| Violations, refused queries, ingest retries | 0 | 0 |
| CPU time, ns per packet | 58.6 (58.4 to 75.3) | 87.0 (85.8 to 96.1) |
| Of that, `nodes.query` | 20.4 (20.1 to 23.3) | 44.2 (43.4 to 47.0) |
| Acknowledgement p99, ms | 131 (131 to 149) | 144 (141 to 171) |
| `newest_merged` p99, ms | 17 (17 to 21) | 21 (19 to 28) |
| `earlier_merged` p99, ms | 69 (68 to 93) | 98 (92 to 137) |
| `single_feed` p99, ms | 84 (77 to 112) | 103 (91 to 162) |
| `open_merged` p99, ms | 20 (18 to 31) | 297 (269 to 445) |
| `feed_subset` p99, ms | 133 (111 to 198) | 191 (184 to 301) |
| Slowest seal to answer, ms | 483 (341 to 530) | 884 (560 to 1,075) |
| Largest staleness of `index=latest`, s | 2.5 (2.5 to 2.5) | 3.4 (3.0 to 3.5) |
| Largest staleness of `index=open`, s | 6.6 (6.6 to 6.6) | 1.2 (1.2 to 1.2) |

The median CPU time per packet rose by 49%. Disk bytes per packet (1.44 to 1.45) and a node's peak memory (3.8 GB) did not change.
The first pair of runs was the slowest for both commits.

## `scanner`

`build/trafmat bench scanner --rate 96M --duration 48s --seed 7 --json report.json`. The duration is shorter than the default.

| | 0.2.0 | `b1daba5` |
|---|---|---|
| Valid runs | 3 | **0** |
| Timing violations per run | 0 | 5 (5 to 6) |
| Correctness violations | 0 | 0 |
| Refused queries | 0 | 31 (13 to 72) |
| CPU time, ns per packet | 153 (152 to 177) | 256 (249 to 261) |
| Of that, `nodes.query` | 90 (89 to 93) | 179 (177 to 183) |
| Acknowledgement p99, ms | 249 (247 to 258) | 273 (262 to 311) |
| `newest_merged` p99, ms | 20 (17 to 22) | 2,590 (1,373 to 5,092) |
| `earlier_merged` p99, ms | 100 (77 to 141) | 2,519 (836 to 5,323) |
| `single_feed` p99, ms | 169 (127 to 182) | 3,370 (1,739 to 6,050) |
| `open_merged` p99, ms | 22 (20 to 42) | infinite (6,325 to infinite) |
| `feed_subset` p99, ms | 472 (295 to 976) | 3,854 (3,784 to infinite) |
| Slowest seal to answer, ms | 1,991 (1,714 to 2,319) | 5,539 (4,714 to 7,827) |
| A node's peak memory, GB | 4.1 (4.0 to 4.1) | 5.4 (4.5 to 5.8) |

A refusal counts as infinite latency. The median CPU time per packet rose by 67%.

The invalid runs were [a bug](bugs/bug-open-cuts-overload-scanner.md), which is partly fixed. Later runs, by the same method:

| | 0.2.0 | `4d9349e` | 0.2.0, on a slower host | `dd63e1c`, on that host |
|---|---|---|---|---|
| Valid runs | 3 | 3 | 2 | **0** |
| CPU time, ns per packet | 152 (146 to 186) | 217 (210 to 222) | 171 (162 to 208) | 235 (233 to 235) |
| Of that, `nodes.query` | 89 (84 to 100) | 146 (140 to 152) | 96 (90 to 104) | 152 (145 to 154) |
| `open_merged` p99, ms | Not recorded | Not recorded | 73 (38 to 411) | 1,774 (1,008 to 1,985) |
| A node's peak memory, GB | 4.1 | 4.1 | 4.1 | 4.1 |

## Release 0.3.0

`697d721`, by the same method, with both scenarios in each run. No run had a refused query or a correctness violation.

| | `reference`, 0.2.0 | `reference`, 0.3.0 | `scanner`, 0.2.0 | `scanner`, 0.3.0 |
|---|---|---|---|---|
| Valid runs | 3 | 3 | 2 | 2 |
| CPU time, ns per packet | 59.1 (58.2 to 65.1) | 78.2 (78.0 to 78.3) | 152 (148 to 152) | 214 (211 to 215) |
| `open_merged` p99, ms | 21 (19 to 23) | 199 (175 to 208) | 34 (23 to 38) | 751 (682 to 1,153) |
| `feed_subset` p99, ms | 92 (90 to 124) | 139 (99 to 145) | 490 (449 to 1,333) | 705 (619 to 734) |
| Slowest seal to answer, ms | 383 (329 to 464) | 473 (409 to 667) | 1,783 (1,335 to 2,000) | 1,430 (1,423 to 1,698) |
| A node's peak memory, GB | 3.8 | 3.8 | 4.1 | 4.1 |

The median CPU time per packet rose by 32% and 41%.

## The rewrites of repair, handovers, frame times and memory budgets

Three alternating runs of 20 s each on an otherwise idle machine of 32 cores, with six nodes of 8 GiB, new seeds and no oracle. No query was refused. Three runs cannot resolve a few percent.

| Median (range) | a6941c94 | 56687775 |
|---|---|---|
| `reference` at 300 million/s, ns per packet | 52.7 (52.5 to 72.7) | 54.2 (51.4 to 54.4) |
| Its worst query p99, ms | 143 (124 to 544) | 173 (150 to 188) |
| `volume` at 64 million/s, ns per packet | 215 (201 to 224) | 210 (204 to 212) |
| Its worst query p99, ms | 341 (124 to 400) | 278 (190 to 500) |

Flows with random ports on two nodes of 192 MiB take about 40% longer ([unequal-memory](unequal-memory.md)).
