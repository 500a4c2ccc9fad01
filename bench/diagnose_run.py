#!/usr/bin/env python3
"""Usage: bench/diagnose_run.py REPORT.json HOST.json...

Shows what limited a run on several machines. Takes the output of `trafmat bench-report --json` and
the host-*.json files of multi_host.py.
"""

import collections
import json
import sys
from pathlib import Path

from summarize import Row, format_rows, format_value, summarize_report

ROW_LIMIT = 12


def parse_metrics(text: str) -> dict[str, float]:
    metrics: dict[str, float] = collections.defaultdict(float)
    for line in text.splitlines():
        if line.startswith("trafmat_"):
            name, _, value = line.removeprefix("trafmat_").rpartition(" ")
            metrics[name] += float(value)
    return metrics


def describe_host(host: Row, duration: float) -> Row:
    """Rates are per second of traffic, so CPU times become cores."""
    def get_rate(counter: str) -> float:
        return float(sum(sample[counter] for sample in host["samples"])) / duration

    metrics = parse_metrics(host["metrics"])
    other_seconds = sum(seconds for name, seconds in host["program_cpu_seconds"].items()
                        if name not in ("trafmat", "etcd"))
    return {
        "host": host["host"],
        "tiles": int(metrics["node_tiles"]),
        "feeds": sum(name.startswith("feed_epoch") for name in metrics),
        "busy": get_rate("user_seconds") + get_rate("system_seconds"),
        "kernel": get_rate("system_seconds"),
        "steal": round(get_rate("steal_seconds"), 2),
        "foreign": round(other_seconds / duration, 2),
        "node": metrics["node_cpu_seconds"] / duration,
        "seal": round(metrics["node_seal_cpu_seconds"] / duration, 2),
        "query": round(metrics["node_query_cpu_seconds"] / duration, 2),
        "out_MB": get_rate("sent_bytes") / 1e6,
        "in_MB": get_rate("received_bytes") / 1e6,
        "resent": round(get_rate("retransmissions")),
        "peak_GB": metrics["node_peak_resident_bytes"] / 1e9,
    }


def print_host_table(hosts: list[Row], duration: float) -> None:
    rows = sorted((describe_host(host, duration) for host in hosts),
                  key=lambda row: -float(row["busy"] + row["steal"]))
    total = {column: "total" if column == "host" else sum(row[column] for row in rows)
             for column in rows[0]}
    del rows[ROW_LIMIT - 3:-3]
    for values in [list(total), *(row.values() for row in [*rows, total])]:
        print("".join(f"{format_value(value):>8}" for value in values))


def format_largest(values: dict[str, float], scale: float) -> str:
    largest = sorted(values.items(), key=lambda item: -item[1])[:ROW_LIMIT]
    return " ".join(f"{name}={format_value(value * scale)}" for name, value in largest if value)


def sum_by_method(metrics: dict[str, float], *prefixes: str) -> dict[str, float]:
    totals: dict[str, float] = collections.defaultdict(float)
    for name, value in metrics.items():
        if name.startswith(prefixes):
            totals[name.split('"')[1]] += value
    return totals


def describe_run(report: Row, hosts: list[Row], duration: float) -> dict[str, str]:
    metrics = parse_metrics("".join(host["metrics"] for host in hosts))
    slowest_groups = sorted(report["query_latency_by_level"], key=lambda row: -int(row["slow"]))
    return {
        **summarize_report(report),
        "rpc calls/s": format_largest(sum_by_method(metrics, "rpc_requests_total"), 1 / duration),
        "rpc bytes/packet": format_largest(
            sum_by_method(metrics, "rpc_request_bytes", "rpc_response_bytes"),
            1 / report["ingest"]["acknowledged_packets"]),
        "slow class/selector/level/slow/count/p50/max": format_rows(
            [row for row in slowest_groups[:ROW_LIMIT] if row["slow"]],
            "class", "selector", "level", "slow", "count", "p50_ms", "max_ms"),
        **{f"{column} by second / 100": " ".join(
            f"{row[column] / 100:.0f}" for row in report["timeline"])
           for column in ["max_collector_backlog_ms", "max_tile_lag_ms", "max_query_ms"]},
        "violations": "; ".join(row["message"] for row in report["violations"][:ROW_LIMIT]),
    }


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    run_report, *host_records = (json.loads(Path(path).read_text()) for path in sys.argv[1:])
    duration_seconds = run_report["scenario"]["duration_seconds"]
    print_host_table(host_records, duration_seconds)
    for label, description in describe_run(run_report, host_records, duration_seconds).items():
        if description:
            print(f"{label}: {description}")
