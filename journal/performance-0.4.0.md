# Release 0.4.0 on one machine

A virtual machine with 32 AMD EPYC vCPUs and 128 GiB, whose host has other tenants. Settings are the defaults. Every run is listed, and none was repeated to replace another.
64 GiB were touched once before the runs, because the first use of a virtual machine's memory is slow. *Steal* is the core-seconds that the host withheld during a run, including its start and its oracle.
The p99s are those of `newest_merged`, `earlier_merged`, `single_feed`, `open_merged` and `feed_subset`. *Timely* means no timing or correctness violation in a run with `--checks 0`, which is never valid.

## Against 0.3.0

`758e8a5b`, two source commits before the freeze, against `a80318c`. The new benchmark drove both (`--binary`). 0.3.0 was built elsewhere on the same image, with `-O2` and stripped.
Each round ran these four commands with 0.3.0 and then with 0.4.0. The rounds' seeds were 1503723175, 853281603 and 983243627.

```sh
trafmat bench reference --rate 300M --seed SEED
trafmat bench uneven --rate 190M --duration 20s --checks 0 --seed SEED
trafmat bench scanner --rate 96M --duration 24s --checks 0 --seed SEED
trafmat bench raw --rate 150M --duration 15s --checks 0 --seed SEED
```

No query was refused. The oracle checked 55 answers per `reference` run, up to level 27, and all were exact. Columns from *All* to *etcd* are ns per packet.

| Scenario | Version, round | Result | Steal | All | Collectors | Nodes | Their queries, ingest, seals | etcd | p99s, ms | Acknowledgement p99, ms | Memory, GB | Disk, network bytes per packet |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `reference` | 0.3.0, 1 | Invalid: backlog growth, p99 | 487 | 70.2 | 25.0 | 43.8 | 28.3, 3.1, 3.2 | 1.1 | 706/978/1192/2363/1148 | 742 | 27 | 1.24, 1.26 |
| | 0.4.0, 1 | Valid | 291 | 62.7 | 22.3 | 39.2 | 25.0, 2.1, 3.0 | 0.9 | 59/232/226/380/261 | 747 | 33 | 1.21, 1.56 |
| | 0.3.0, 2 | Invalid: p99 | 487 | 74.6 | 26.2 | 46.8 | 29.5, 3.3, 3.2 | 1.2 | 272/540/479/1207/791 | 875 | 27 | 1.24, 1.26 |
| | 0.4.0, 2 | Invalid: backlog of 2.2 s, p99, a seal of 5.8 s | 708 | 65.6 | 23.1 | 41.1 | 25.8, 2.2, 3.1 | 0.9 | 2095/1932/2088/2882/2111 | 1772 | 35 | 1.22, 1.60 |
| | 0.3.0, 3 | Valid | 9 | 68.3 | 24.2 | 42.8 | 27.7, 3.0, 3.1 | 1.0 | 31/135/135/436/277 | 431 | 27 | 1.24, 1.26 |
| | 0.4.0, 3 | Valid | 3 | 55.2 | 20.1 | 34.1 | 22.1, 1.9, 2.8 | 0.7 | 22/115/106/188/177 | 530 | 34 | 1.21, 1.56 |
| `uneven` | 0.3.0, 1 | Timely | 235 | 87.3 | 27.2 | 57.4 | 33.3, 3.5, 3.4 | 2.0 | 183/155/252/578/246 | 360 | 12 | 1.30, 1.34 |
| | 0.4.0, 1 | Timely | 36 | 70.1 | 21.3 | 46.9 | 28.3, 2.2, 2.9 | 1.3 | 40/37/73/156/93 | 293 | 14 | 1.27, 1.65 |
| | 0.3.0, 2 | Timely | 130 | 81.0 | 25.3 | 53.2 | 31.1, 3.3, 3.3 | 1.8 | 106/88/174/495/184 | 320 | 11 | 1.31, 1.35 |
| | 0.4.0, 2 | Timely | 15 | 67.2 | 20.5 | 45.0 | 27.7, 2.1, 2.8 | 1.1 | 23/23/46/103/56 | 283 | 14 | 1.27, 1.65 |
| | 0.3.0, 3 | Timely | 0 | 67.5 | 21.3 | 44.5 | 27.4, 2.7, 2.9 | 1.3 | 21/22/46/127/64 | 271 | 11 | 1.32, 1.35 |
| | 0.4.0, 3 | Timely | 0 | 58.9 | 18.0 | 39.4 | 24.7, 1.8, 2.5 | 0.9 | 22/19/45/159/45 | 278 | 14 | 1.27, 1.66 |
| `scanner` | 0.3.0, 1 | Late: p99 | 177 | 198 | 36.5 | 157 | 113, 5.2, 6.1 | 3.6 | 133/276/369/633/2030 | 330 | 16 | 2.70, 4.37 |
| | 0.4.0, 1 | Timely | 70 | 184 | 33.1 | 147 | 105, 3.6, 8.1 | 2.5 | 59/175/149/888/463 | 278 | 24 | 2.70, 5.47 |
| | 0.3.0, 2 | Late: p99 | 299 | 201 | 38.0 | 158 | 114, 5.2, 6.3 | 3.7 | 1881/1490/2440/4206/2560 | 587 | 17 | 2.70, 4.06 |
| | 0.4.0, 2 | Timely | 22 | 181 | 31.6 | 146 | 107, 3.4, 7.8 | 2.3 | 39/128/156/471/290 | 255 | 24 | 2.70, 5.80 |
| | 0.3.0, 3 | Timely | 13 | 179 | 32.0 | 143 | 108, 4.6, 5.8 | 2.8 | 42/113/188/565/197 | 257 | 16 | 2.69, 3.96 |
| | 0.4.0, 3 | Timely | 2 | 163 | 29.7 | 130 | 94, 3.3, 7.6 | 2.1 | 30/117/145/618/221 | 246 | 24 | 2.70, 5.25 |
| `raw` | 0.3.0, 1 | Timely | 65 | 101 | 8.6 | 89.3 | 38.3, 22.0, 3.6 | 2.1 | 85/120/143/358/258 | 214 | 10 | 1.48, 10.3 |
| | 0.4.0, 1 | Timely | 24 | 92.7 | 8.2 | 82.3 | 40.0, 17.4, 3.2 | 1.5 | 46/91/107/273/135 | 311 | 13 | 1.31, 10.5 |
| | 0.3.0, 2 | Late: p99 | 206 | 109 | 9.7 | 96.3 | 42.9, 23.0, 3.8 | 2.5 | 474/497/582/1150/508 | 618 | 10 | 1.49, 10.3 |
| | 0.4.0, 2 | Timely | 1 | 86.8 | 7.6 | 77.0 | 38.0, 16.8, 3.0 | 1.5 | 27/66/66/116/53 | 285 | 13 | 1.30, 10.5 |
| | 0.3.0, 3 | Timely | 1 | 83.1 | 7.2 | 73.6 | 32.0, 18.9, 3.5 | 1.7 | 32/54/56/82/94 | 163 | 10 | 1.48, 10.3 |
| | 0.4.0, 3 | Timely | 1 | 83.8 | 7.3 | 74.5 | 36.7, 16.6, 3.0 | 1.3 | 40/57/57/262/290 | 293 | 13 | 1.31, 10.6 |

The host withheld more from 0.3.0 in seven of the eight pairs of rounds 1 and 2, so the ratios of medians (0.89, 0.83, 0.91 and 0.86) overstate the gain except in `reference`. Only round 3 was quiet for both:
0.81, 0.87, 0.91 and 1.01. The target was 0.5. In that round, 0.4.0 was worse in memory, in network bytes, in the acknowledgement p99 of `reference` and `raw`, and in the worst query p99 of all but `reference`.

Before these, one run of `reference --rate 300M --duration 10s` with the main branch of ten minutes earlier checked the command line. It was valid, with 55.8 ns and a worst p99 of 175 ms.

## Against the baseline

This and the later sections used `4268141d`, the frozen source, on a second such machine. The commit in `bench/BASELINE` (`3c60cf43`) ran its own benchmark, which is older, so the analysts and probes may differ.
Each round ran `trafmat bench SCENARIO --rate RATE --duration 12s --checks 0 --seed SEED` for the three scenarios with the baseline, and then with 0.4.0. The seeds were 159457902, 2000961774 and 1566949943.
No query was refused, and all runs were timely except the baseline's second `scanner` (p99). Cells list the three rounds. These low rates favor the baseline, because 0.4.0's queries are mostly a cost per second.

| Scenario, rate | Version | Steal | ns per packet | Collectors | Nodes' queries | Nodes' seals | p99s, ms |
|---|---|---|---|---|---|---|---|
| `reference`, 120M | Baseline | 0, 133, 8 | 100, 120, 107 | 36, 45, 40 | 17, 17, 14 | 32, 35, 36 | 45/127/365/87/473, 343/575/906/489/768, 61/184/632/81/482 |
|  | 0.4.0 | 4, 44, 0 | 83, 87, 75 | 22, 24, 20 | 35, 34, 32 | 4, 4, 4 | 41/57/64/99/86, 99/173/123/368/248, 34/57/47/63/52 |
| `uneven`, 120M | Baseline | 0, 10, 0 | 88, 89, 87 | 34, 34, 33 | 7, 7, 7 | 31, 31, 30 | 29/16/71/67/81, 32/16/116/86/99, 31/21/189/66/78 |
|  | 0.4.0 | 93, 7, 3 | 92, 81, 84 | 24, 20, 21 | 36, 35, 36 | 3, 3, 3 | 111/83/226/359/278, 30/28/51/75/57, 33/46/46/88/49 |
| `scanner`, 48M | Baseline | 0, 96, 2 | 233, 287, 247 | 55, 68, 58 | 56, 63, 55 | 86, 106, 94 | 35/166/312/82/481, 174/777/924/161/1165, 56/136/251/77/268 |
|  | 0.4.0 | 77, 1, 3 | 217, 184, 195 | 37, 32, 32 | 109, 94, 102 | 9, 8, 9 | 118/218/262/496/533, 38/54/71/124/49, 27/51/53/140/61 |

## 0.4.0 alone

Each row is `trafmat bench ARGUMENTS --checks 0`, except that the run at 400M had the oracle, whose 55 checked answers were exact. No run had a correctness violation. A dash is an infinite p99.
`FEEDS` is `reference --feeds 64 --rate 96M --duration 15s`.

| Arguments | Seed | Result | Steal | ns per packet: all, collectors, nodes | p99s, ms | Refusals | Largest backlog, s | Disk, network bytes per packet |
|---|---|---|---|---|---|---|---|---|
| `failover --rate 200M --duration 60s` | 1648619935 | Late: backlog, p99 | 47 | 84, 22, 60 | 772/1014/945/1494/491 | 0 | 3.3 | 1.45, 2.33 |
|  | 4255267535 | Timely | 1 | 71, 20, 50 | 322/226/616/542/402 | 0 | 0.8 | 1.44, 2.22 |
|  | 3539173562 | Timely | 1 | 74, 21, 52 | 491/355/567/698/320 | 0 | 1.0 | 1.44, 2.25 |
| `zone-loss --duration 30s` (200M) | 2128779180 | Timely | 37 | 98, 23, 72 | 268/400/423/740/384 | 0 | 0.5 | 1.19, 2.83 |
|  | 2863133611 | Timely | 1 | 88, 21, 64 | 167/328/323/723/403 | 0 | 0.5 | 1.19, 2.85 |
|  | 3743878614 | Timely | 0 | 89, 21, 65 | 112/299/287/426/418 | 0 | 0.4 | 1.20, 2.81 |
| `reference --rate 64M --duration 15s` | 383689506 | Timely | 0 | 89, 21, 64 | 15/35/26/41/84 | 0 | 0.4 | 1.44, 2.05 |
| `volume-bytes --rate 64M --duration 15s` | 2655124021 | Timely | 1 | 249, 79, 166 | 142/145/172/280/272 | 0 | 0.4 | 4.05, 5.52 |
| `volume --rate 64M --duration 15s` | 3547693122 | Timely | 0 | 303, 92, 206 | 219/154/168/532/344, and 509 for services | 0 | 0.5 | 4.87, 6.72 |
| `reference --rate 400M` | 2531746115 | Invalid: backlog, p99 | 2 | 56, 21, 34 | 139/467/508/1016/509 | 0 | 3.5 | 1.21, 1.56 |
| `FEEDS --nodes 12` | 365749386 | Timely | 0 | 130, 30, 95 | 46/62/79/202/117 | 0 | 0.5 | 1.54, 2.39 |
| `FEEDS --nodes 48` | 1917962113 | Timely | 1 | 216, 31, 173 | 143/334/372/839/475 | 0 | 0.5 | 1.83, 6.89 |
| `FEEDS --nodes 192 --memory-limit 512MiB` | 820127821 | Saturated at 78M | 6 | 439, 34, 388 | 9895/10074/9221/-/- | 76 | 4.1 | 2.85, 8.63 |
| `FEEDS --nodes 400 --memory-limit 512MiB` | 2383606713 | Saturated at 75M | 4 | 495, 30, 449 | -/-/14474/-/- | 454 | Some headers were never acknowledged | 3.02, 7.58 |
| `overload --rate 300M --duration 54s` | 4255883510 | Late: p99 | 4 | 103, 24, 77 | 560/549/528/1171/1171 | 0 | 0.7 | 1.46, 1.91 |
| `reference --analysts 3000 --rate 200M --duration 20s` | 1208716747 | Timely | 4 | 129, 21, 104 | 182/256/248/547/534 | 0 | 0.3 | 1.25, 1.84 |
| `reference --feeds 1024 --rate 50M --duration 15s` | 1574404170 | Late: backlog from the start, p99, seals | 10 | 465, 135, 294 | 6345/6624/6339/7305/4687 | 0 | 6.6 | 5.78, 11.9 |

The manual has the figures of each fault. `overload` had a goodput of 195%, marked no node down and rebuilt no tile, so twice the rate for 9 s again did not overload ingest.
With 192 and 400 nodes the processors were full and queries were refused, so those CPU times are lower bounds. The generator takes 4, 9 and 14 ns of the three runs at 64M. The cause of the backlog at 400M was not examined.

Not run, for lack of time: the full durations of everything but `reference`, rates between 300M and 400M, and `bench/peers`. `bench/plot_scaling.py` plots rates against cores, so it does not fit the node counts.
