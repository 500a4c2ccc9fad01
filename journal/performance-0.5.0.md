# Speed of 0.5.0 against 0.4.0

`53556907` against `29ec346b`. The later fixes of the release change no path that these scenarios use.

One `bench_run`: 32 vCPUs (AMD EPYC), `build="make build"`, 3 alternating runs, start first, no warm-up, `run_timeout_s=420`. No run was repeated.
Seeds of pairs 1 to 3: 857601110, 815304793, 643050970. Builds (203.6 and 163.4 s) and runs (912.9 s) took 1,280 s, or 11.4 core-hours
without the sandbox's set-up.

- Only `reference` at 300M had the oracle, in all six runs. All six are valid, with 55 checked answers each. The scenario's own duration is at least 60 s; these ran for 30 s.
- The other rows had `--checks 0`, so they are not valid: each has the configuration violation "no answer was checked against the oracle".
- 0.4.0's third `volume` run also had 7 timing violations and 173 refusals (62 in `newest_merged`, 25 in `earlier_merged`; the rest were not printed). No other run had a refusal or a timing violation.
- Pair 3 had a busy host: 161 and 203 s of vCPU wait. It includes that run and 0.5.0's worst p99, 864 ms. The wait is known per run, not per row, so the cause is not established.
- 0.5.0's median for `reference` at 64M is 7% higher, just inside 0.4.0's range. It was higher in pairs 1 and 2, and equal in pair 3.
- 0.4.0's first `reference` at 300M was the sandbox's first run, with 14.8 ns of system time against 3.6 to 5.1 in the others.
- Each commit ran its own benchmark driver. Three runs do not resolve a few percent.
- Not measured: `failover`. Its builds and runs need about 14 minutes, which did not fit before 23:12.

## Medians

| Row | Figure | 0.4.0, pairs 1 to 3 | 0.5.0 | Medians | Ratio | 0.5.0's median against 0.4.0's range |
|---|---|---|---|---|---|---|
| `reference` 300M, 30 s | ns per packet | 66.4, 57.3, 55.9 | 55.8, 52.9, 59.7 | 57.3, 55.8 | 0.974 | below |
| `reference` 300M, 30 s | collectors | 20.3, 21.1, 20.6 | 20.3, 19.3, 21.7 | 20.6, 20.3 | 0.988 | inside |
| `reference` 300M, 30 s | evaluation | 22.3, 22.7, 21.9 | 21.3, 20.7, 22.8 | 22.3, 21.3 | 0.955 | below |
| `reference` 300M, 30 s | worst p99, ms | 327.8, 253.5, 211.3 | 228.2, 148.9, 864.3 | 253.5, 228.2 | 0.900 | inside |
| `uneven` 190M, 20 s | ns per packet | 61.3, 63.7, 64.0 | 55.3, 58.3, 57.2 | 63.7, 57.2 | 0.898 | below |
| `uneven` 190M, 20 s | collectors | 18.8, 18.9, 19.0 | 17.5, 17.6, 17.6 | 18.9, 17.6 | 0.931 | below |
| `uneven` 190M, 20 s | evaluation | 25.4, 27.3, 27.4 | 21.2, 23.5, 23.0 | 27.3, 23.0 | 0.840 | below |
| `uneven` 190M, 20 s | worst p99, ms | 73.9, 81.0, 77.3 | 107.8, 74.5, 78.3 | 77.3, 78.3 | 1.014 | inside |
| `scanner` 96M, 20 s | ns per packet | 154.2, 145.2, 155.7 | 136.3, 146.4, 142.6 | 154.2, 142.6 | 0.925 | below |
| `scanner` 96M, 20 s | collectors | 29.5, 28.4, 29.4 | 27.2, 26.9, 27.1 | 29.4, 27.1 | 0.922 | below |
| `scanner` 96M, 20 s | evaluation | 87.4, 80.9, 88.4 | 73.1, 83.4, 79.2 | 87.4, 79.2 | 0.907 | below |
| `scanner` 96M, 20 s | worst p99, ms | 304.7, 190.4, 228.3 | 158.2, 207.3, 185.4 | 228.3, 185.4 | 0.812 | below |
| `reference` 64M, 15 s | ns per packet | 86.9, 84.4, 93.4 | 93.6, 87.2, 93.2 | 86.9, 93.2 | 1.073 | inside |
| `reference` 64M, 15 s | collectors | 20.8, 20.3, 21.8 | 21.6, 20.3, 21.8 | 20.8, 21.6 | 1.041 | inside |
| `reference` 64M, 15 s | evaluation | 35.6, 34.8, 38.1 | 37.9, 35.0, 37.3 | 35.6, 37.3 | 1.047 | inside |
| `reference` 64M, 15 s | worst p99, ms | 45.5, 46.0, 75.2 | 49.7, 45.3, 53.9 | 46.0, 49.7 | 1.081 | inside |
| `volume` 64M, 15 s | ns per packet | 291.8, 294.4, 338.2 | 207.7, 196.7, 222.2 | 294.4, 207.7 | 0.706 | below |
| `volume` 64M, 15 s | collectors | 90.7, 89.6, 103.1 | 53.0, 50.1, 55.1 | 90.7, 53.0 | 0.584 | below |
| `volume` 64M, 15 s | evaluation | 128.4, 132.2, 143.2 | 89.5, 84.6, 96.8 | 132.2, 89.5 | 0.677 | below |
| `volume` 64M, 15 s | worst p99, ms | 359.1, 619.4, inf | 321.3, 102.8, 403.4 | 619.4, 321.3 | 0.519 | below |

## Every run, in order

CPU columns are ns per packet; evaluation is `nodes.query`, and system is `nodes.system`.

| Run | Row | Total | Collectors | Evaluation | System | Worst p99, ms | Its class | Refusals | Backlog, ms | Wall, s | Checked answers | Violations |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.0, pair 1 | `reference` 300M, 30 s | 66.432 | 20.271 | 22.321 | 14.834 | 327.764 | feed_subset | 0 | 429.698 | 59 | 55, to level 27, in 23.072 s | None: valid |
| 0.4.0, pair 1 | `uneven` 190M, 20 s | 61.279 | 18.766 | 25.426 | 5.215 | 73.867 | open_merged | 0 | 344.012 | 25 | 0 | 1 configuration |
| 0.4.0, pair 1 | `scanner` 96M, 20 s | 154.204 | 29.461 | 87.366 | 12.365 | 304.667 | open_merged | 0 | 314.401 | 27 | 0 | 1 configuration |
| 0.4.0, pair 1 | `reference` 64M, 15 s | 86.875 | 20.788 | 35.6 | 10.219 | 45.55 | feed_subset | 0 | 446.381 | 19 | 0 | 1 configuration |
| 0.4.0, pair 1 | `volume` 64M, 15 s | 291.769 | 90.74 | 128.413 | 19.396 | 359.141 | open_merged | 0 | 474.487 | 21 | 0 | 1 configuration |
| 0.5.0, pair 1 | `reference` 300M, 30 s | 55.807 | 20.338 | 21.32 | 4.449 | 228.184 | feed_subset | 0 | 471.823 | 61 | 55, to level 27, in 23.154 s | None: valid |
| 0.5.0, pair 1 | `uneven` 190M, 20 s | 55.288 | 17.496 | 21.19 | 5.172 | 107.78 | feed_subset | 0 | 350.714 | 27 | 0 | 1 configuration |
| 0.5.0, pair 1 | `scanner` 96M, 20 s | 136.347 | 27.234 | 73.13 | 11.948 | 158.215 | feed_subset | 0 | 311.883 | 25 | 0 | 1 configuration |
| 0.5.0, pair 1 | `reference` 64M, 15 s | 93.631 | 21.65 | 37.937 | 11.875 | 49.744 | open_merged | 0 | 380.421 | 21 | 0 | 1 configuration |
| 0.5.0, pair 1 | `volume` 64M, 15 s | 207.733 | 52.963 | 89.503 | 19.115 | 321.321 | drill_down | 0 | 438.736 | 21 | 0 | 1 configuration |
| 0.4.0, pair 2 | `reference` 300M, 30 s | 57.28 | 21.065 | 22.653 | 3.857 | 253.495 | feed_subset | 0 | 739.698 | 56 | 55, to level 27, in 19.396 s | None: valid |
| 0.4.0, pair 2 | `uneven` 190M, 20 s | 63.715 | 18.936 | 27.337 | 5.421 | 81.017 | open_merged | 0 | 355.958 | 25 | 0 | 1 configuration |
| 0.4.0, pair 2 | `scanner` 96M, 20 s | 145.177 | 28.354 | 80.91 | 12.125 | 190.361 | open_merged | 0 | 309.801 | 25 | 0 | 1 configuration |
| 0.4.0, pair 2 | `reference` 64M, 15 s | 84.441 | 20.313 | 34.76 | 10.146 | 46.014 | open_merged | 0 | 419.855 | 19 | 0 | 1 configuration |
| 0.4.0, pair 2 | `volume` 64M, 15 s | 294.388 | 89.572 | 132.165 | 20.021 | 619.371 | drill_down | 0 | 464.828 | 20 | 0 | 1 configuration |
| 0.5.0, pair 2 | `reference` 300M, 30 s | 52.922 | 19.31 | 20.699 | 3.639 | 148.916 | open_merged | 0 | 607.721 | 60 | 55, to level 27, in 21.526 s | None: valid |
| 0.5.0, pair 2 | `uneven` 190M, 20 s | 58.343 | 17.648 | 23.549 | 5.228 | 74.5 | open_merged | 0 | 359.434 | 26 | 0 | 1 configuration |
| 0.5.0, pair 2 | `scanner` 96M, 20 s | 146.355 | 26.86 | 83.446 | 12.271 | 207.339 | feed_subset | 0 | 306.508 | 25 | 0 | 1 configuration |
| 0.5.0, pair 2 | `reference` 64M, 15 s | 87.174 | 20.281 | 35.02 | 10.813 | 45.332 | feed_subset | 0 | 361.021 | 18 | 0 | 1 configuration |
| 0.5.0, pair 2 | `volume` 64M, 15 s | 196.675 | 50.107 | 84.565 | 18.125 | 102.795 | drill_down | 0 | 445.692 | 23 | 0 | 1 configuration |
| 0.4.0, pair 3 | `reference` 300M, 30 s | 55.854 | 20.593 | 21.913 | 3.72 | 211.345 | open_merged | 0 | 644.282 | 57 | 55, to level 27, in 20.696 s | None: valid |
| 0.4.0, pair 3 | `uneven` 190M, 20 s | 64.017 | 19.016 | 27.431 | 5.52 | 77.281 | open_merged | 0 | 338.965 | 25 | 0 | 1 configuration |
| 0.4.0, pair 3 | `scanner` 96M, 20 s | 155.736 | 29.399 | 88.434 | 12.974 | 228.345 | open_merged | 0 | 314.017 | 26 | 0 | 1 configuration |
| 0.4.0, pair 3 | `reference` 64M, 15 s | 93.356 | 21.762 | 38.119 | 12.042 | 75.216 | feed_subset | 0 | 407.001 | 20 | 0 | 1 configuration |
| 0.4.0, pair 3 | `volume` 64M, 15 s | 338.232 | 103.081 | 143.231 | 30.229 | inf | newest_merged | 173 | 971.032 | 24 | 0 | 7 timing, 1 configuration |
| 0.5.0, pair 3 | `reference` 300M, 30 s | 59.674 | 21.661 | 22.769 | 5.069 | 864.301 | open_merged | 0 | 649.062 | 57 | 55, to level 27, in 19.735 s | None: valid |
| 0.5.0, pair 3 | `uneven` 190M, 20 s | 57.247 | 17.624 | 22.97 | 5.094 | 78.33 | feed_subset | 0 | 373.086 | 27 | 0 | 1 configuration |
| 0.5.0, pair 3 | `scanner` 96M, 20 s | 142.625 | 27.104 | 79.221 | 11.885 | 185.438 | open_merged | 0 | 304.139 | 26 | 0 | 1 configuration |
| 0.5.0, pair 3 | `reference` 64M, 15 s | 93.217 | 21.777 | 37.281 | 11.792 | 53.905 | open_merged | 0 | 383.842 | 19 | 0 | 1 configuration |
| 0.5.0, pair 3 | `volume` 64M, 15 s | 222.19 | 55.141 | 96.76 | 24.031 | 403.401 | drill_down | 0 | 490.612 | 21 | 0 | 1 configuration |

| All five rows, measured by the host | 0.4.0, pairs 1 to 3 | 0.5.0 | Ratio of medians |
|---|---|---|---|
| Wall time, s | 151.1, 145.5, 152.5 | 157.1, 152.8, 153.8 | 1.018 |
| CPU time with the oracle, s | 2,129, 1,934, 2,009 | 1,876, 1,841, 1,863 | 0.927 |
| vCPU wait, s | 0.92, 17.61, 161.04 | 33.28, 1.19, 203.39 | 1.89 |

## Command

The `oracle_seconds` condition would have omitted the oracle from later pairs if it had been too slow for the deadline. It never did.

```sh
seeds=(857601110 815304793 643050970); echo >>run_count; pair=$(wc -l <run_count); seed=${seeds[pair-1]}
rm -f row?.json; i=0
oracle_seconds=$(cat ../start/oracle_seconds 2>/dev/null || echo 0)
for row in "reference 300M 30s" "uneven 190M 20s" "scanner 96M 20s" "reference 64M 15s" "volume 64M 15s"; do
set -- $row; i=$((i+1)); checks="--checks 0"
[ $i = 1 ] && ((pair == 1 || pair * oracle_seconds <= 180)) && checks=
data_directory=$(mktemp -d -p /var/tmp); SECONDS=0
build/trafmat bench $1 --rate $2 --duration $3 $checks --seed $seed --data-dir $data_directory --json row$i.json >row$i.log 2>&1
echo -n "$row rc=$? ${SECONDS}s "
[ $i$pair = 11 ] && echo $((SECONDS-36)) >oracle_seconds
rm -rf "$data_directory"
[ -s row$i.json ] || { tail -c 200 row$i.log; continue; }
python3 - row$i.json <<'EOF'
import json,sys,collections
r=json.load(open(sys.argv[1])); q=r["query_latency"]; v=r["violations"]
c={x["processes"]:x["ns_per_packet"] for x in r["cpu"]}
w=max(q,key=lambda x:1e99 if x["p99_ms"] is None else x["p99_ms"])
print("valid",r["valid"],"ns",r["cpu_ns_per_packet"],"col",c.get("collectors"),"eval",c.get("nodes.query"),"sys",c.get("nodes.system"),"p99",w["p99_ms"],w["class"],"refused",sum(x["refused"] for x in q),"backlog",r["ingest"]["max_collector_backlog_ms"],r.get("oracle"),dict(collections.Counter(x["kind"] for x in v)),"|".join(x["message"][:55] for x in v[:2]))
EOF
done
echo seed=$seed $(grep -m1 'model name' /proc/cpuinfo | cut -d: -f2)
```

One rehearsal ran locally (cores 30-31, 1M and 4M packets/s, 2 to 4 s per row), to check the output format. None of its runs was valid: the first row missed the p99 limit (2.3 s), and the others had no oracle.
