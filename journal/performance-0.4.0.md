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
