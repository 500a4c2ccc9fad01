#!/usr/bin/env python3
"""Shows what limited a run of multi_host.py, from the analyst host's output directory."""

import argparse
import collections
import datetime
import json
import re
from collections.abc import Iterable
from pathlib import Path

from summarize import Row, format_faults, format_fields, format_rows, format_value

ROW_LIMIT = 12
TIMELINE_COLUMN_COUNT = 30


def load_hosts(directory: Path) -> list[Row]:
    return [json.loads(path.read_text()) for path in sorted(directory.glob("host-*.json"))]


def get_final_metrics(hosts: list[Row]) -> dict[str, float]:
    """Sums the last value that each host read of each series."""
    totals: dict[str, float] = collections.defaultdict(float)
    for host in hosts:
        for name, values in host["metrics"].items():
            totals[name] += next(value for value in reversed(values) if value is not None)
    return totals


def sum_counter(hosts: list[Row], counter: str) -> float:
    return float(sum(sample[counter] for host in hosts for sample in host["samples"]))


def describe_host(host: Row, duration: float) -> Row:
    """Rates are per second of traffic, so CPU times become cores."""
    def get_rate(counter: str) -> float:
        return round(sum_counter([host], counter) / duration, 2)

    metrics = get_final_metrics([host])
    other_seconds = sum(seconds for name, seconds in host["program_cpu_seconds"].items()
                        if name not in ("trafmat", "etcd"))
    return {
        "host": host["host"],
        "tiles": int(metrics["node_tiles"]),
        "feeds": sum(name.startswith("feed_epoch") and values[-1] is not None
                     for name, values in host["metrics"].items()),
        "busy": get_rate("user_seconds") + get_rate("system_seconds"),
        "kernel": get_rate("system_seconds"),
        "steal": get_rate("steal_seconds"),
        "foreign": round(other_seconds / duration, 2),
        "node": metrics["node_cpu_seconds"] / duration,
        "out_MB": get_rate("sent_bytes") / 1e6,
        "in_MB": get_rate("received_bytes") / 1e6,
        "disk_MB": get_rate("write_bytes") / 1e6,
        "resent": round(get_rate("retransmissions")),
        "peak_GB": metrics["node_peak_resident_bytes"] / 1e9,
    }


def format_host_table(hosts: list[Row], duration: float, busiest_count: int) -> list[str]:
    """Lists the busiest hosts, the least busy one and the total."""
    rows = sorted((describe_host(host, duration) for host in hosts),
                  key=lambda row: -float(row["busy"] + row["steal"]))
    if not rows:
        return []
    total = {column: f"all {len(rows)}" if column == "host" else sum(row[column] for row in rows)
             for column in rows[0]}
    del rows[busiest_count:-1]
    return ["".join(f"{format_value(value):>8}" for value in values)
            for values in [list(total), *(row.values() for row in [*rows, total])]]


def format_timeline(values: Iterable[float | None], step: int) -> str:
    """Shows the maximum of each `step` values."""
    numbers = [value or 0.0 for value in values]
    return " ".join(format_value(max(numbers[index:index + step]))
                    for index in range(0, len(numbers), step))


def describe_bytes(report: Row, hosts: list[Row]) -> Row:
    """The counts are the kernel's."""
    packet_count = max(report["ingest"]["acknowledged_packets"], 1)
    servers = [host for host in hosts if host["node_count"]]
    written_bytes = [sum_counter([host], "write_bytes") for host in servers]
    return {
        "network": sum_counter(hosts, "sent_bytes") / packet_count,
        "sent_by_servers": sum_counter(servers, "sent_bytes") / packet_count,
        "disk": sum(written_bytes) / packet_count,
        "disk_read": sum_counter(servers, "read_bytes") / packet_count,
        "busiest_disk_over_mean": max(written_bytes) * len(servers) / max(sum(written_bytes), 1),
    }


def format_tile_moves(hosts: list[Row]) -> str:
    """Lists SECOND:TILES for each second in which nodes gained tiles."""
    gains: dict[int, float] = collections.defaultdict(float)
    for host in hosts:
        samples = [(second, count) for second, count
                   in enumerate(host["metrics"].get("node_tiles", [])) if count is not None]
        for (_, previous_count), (second, count) in zip(samples, samples[1:]):
            gains[second] += max(0, count - previous_count)
    return " ".join(f"{second}:{gain:.0f}" for second, gain in sorted(gains.items()) if gain)


def list_log_events(directory: Path, hosts: list[Row]) -> list[str]:
    """Groups the nodes' log lines during the traffic by their text without numbers."""
    groups: dict[str, list[tuple[int, str]]] = collections.defaultdict(list)
    for path in directory.glob("node-*.log"):
        for time, text in re.findall(r"^(\S+Z) (?!debug)(.*)", path.read_text(), re.MULTILINE):
            log_time = datetime.datetime.fromisoformat(time)
            second = log_time.timestamp() - hosts[0]["start_time"]
            if 0 <= second < len(hosts[0]["samples"]) - 1:
                groups[re.sub(r"[\d.]+", "", text)].append((int(second), f"{path.stem} {text}"))
    lines = []
    for events in sorted(groups.values(), key=min)[:2 * ROW_LIMIT]:
        seconds = ",".join(map(str, sorted({second for second, _ in events})[:ROW_LIMIT]))
        lines.append(f"  {len(events)} at {seconds} s: {min(events)[1][:150]}")
    return lines


def describe_run(report: Row, hosts: list[Row], duration: float) -> dict[str, str]:
    slow_groups = sorted((row for row in report["query_latency_by_level"] if row["slow"]),
                         key=lambda row: -int(row["slow"]))
    probes = sorted((row for row in report["seal_to_answer"] if row["count"]),
                    key=lambda row: -float("inf" if row["max_ms"] is None else row["max_ms"]))
    step = max(1, round(duration / TIMELINE_COLUMN_COUNT))
    seconds = {row["second"]: row for row in report["timeline"]}
    busy_cores = [sum(sample["user_seconds"] + sample["system_seconds"] for sample in samples)
                  for samples in zip(*(host["samples"] for host in hosts))]
    return {
        "scenario": format_fields(report["scenario"] | {"start": int(hosts[0]["start_time"])}),
        "oracle": format_fields(report.get("oracle", {})),
        "ns per packet": format_rows(report["cpu"][:-1], "processes", "ns_per_packet"),
        "bytes per packet": format_fields(describe_bytes(report, hosts)),
        "ingest": format_fields(report["ingest"]),
        "frame latency": format_fields(report["frame_latency"]),
        "ack p50/p99/max ms": format_rows(
            report["acknowledgement_latency"], "batches", "p50_ms", "p99_ms", "max_ms"),
        "attack": format_fields(report.get("attack", {})),
        "fault/max query ms/refused/max ack gap ms/all levels ms": format_faults(report),
        "overload": format_fields(report.get("overload", {})),
        "query p50/p99/max ms/refused": format_rows(
            report["query_latency"], "class", "p50_ms", "p99_ms", "max_ms", "refused"),
        "slow queries, level/slow/count/max ms": format_rows(
            slow_groups[:ROW_LIMIT // 2], "class", "selector", "level", "slow", "count", "max_ms"),
        "first refusal": format_rows(report["first_refusals"][:1], "time", "error"),
        "slowest seal to answer, level/ms": format_rows(probes[:2], "windows", "level", "max_ms"),
        "tiles moved, second:count": format_tile_moves(hosts),
        "rpc calls": format_rows(
            sorted(report["rpc"], key=lambda row: -int(row["calls"]))[:ROW_LIMIT],
            "method", "calls"),
        "rpc bytes per packet": format_rows(
            report["rpc"][:ROW_LIMIT], "method", "bytes_per_packet"),
        "counters": format_fields({name.removesuffix("_total"): value
                                   for name, value in report["counters"].items() if value}),
        **{f"{column} per {step} s": format_timeline(
            (seconds.get(second, {}).get(column) for second in range(max(seconds) + 1)), step)
           for column in ["max_collector_backlog_ms", "max_tile_lag_ms", "max_query_ms"]},
        f"busy cores per {step} s": format_timeline(busy_cores, step),
    }


def format_diagnosis(directory: Path) -> str:
    report = json.loads((directory / "report.json").read_text())
    hosts = load_hosts(directory)
    duration = report["scenario"]["duration_seconds"]
    lines = [
        f"{'VALID' if report['valid'] else 'NOT VALID'}: "
        f"{report['packets_per_second'] / 1e6:.1f} million packets/s, "
        f"{format_value(report['cpu_ns_per_packet'])} ns per packet, "
        f"{sum(host['core_count'] for host in hosts)} cores",
        *(f"  {row['kind']}: {row['message'][:200]}" for row in report["violations"][:ROW_LIMIT]),
        *(f"{label}: {text}" for label, text in describe_run(report, hosts, duration).items()
          if text),
        *list_log_events(directory, hosts),
        *format_host_table([host for host in hosts if host["node_count"]], duration, 5),
        *format_host_table([host for host in hosts if not host["node_count"]], duration, 3)[1:]]
    return "".join(f"{line}\n" for line in lines)


def get_series(host: Row, pattern: str) -> dict[str, list[float]]:
    """Returns the matching host counters and metrics by second; counters as their increases."""
    series = {name: [sample[name] for sample in host["samples"]]
              for name in host["samples"][0] if re.search(pattern, name)}
    for name, values in host["metrics"].items():
        if re.search(pattern, name):
            if re.search(r"(_total|_sum|_count|cpu_seconds|written_bytes)(\{|$)", name):
                values = [None if None in pair else pair[1] - pair[0]
                          for pair in zip(values, values[1:])]
            series[name] = [value or 0.0 for value in values]
    return series


def print_series(hosts: list[Row], pattern: str, step: int) -> None:
    series_by_name: dict[str, dict[str, list[float]]] = collections.defaultdict(dict)
    for host in hosts:
        for name, values in get_series(host, pattern).items():
            series_by_name[name][host["host"]] = values
    for name, by_host in sorted(series_by_name.items()):
        largest_host = max(by_host, key=lambda host: sum(by_host[host]))
        print(f"{name}\n  sum: {format_timeline(map(sum, zip(*by_host.values())), step)}")
        if len(by_host) > 1:
            print(f"  max: {format_timeline(map(max, zip(*by_host.values())), step)}")
            print(f"  {largest_host}: {format_timeline(by_host[largest_host], step)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--series", metavar="REGEX",
                        help="instead, print the matching metrics and host counters over time: "
                             "their sum and maximum over the hosts, and the largest host's")
    parser.add_argument("--hosts", default=".*", metavar="REGEX", help="restricts --series")
    parser.add_argument("--step", type=int, default=1, help="seconds per value of --series")
    options = parser.parse_args()
    if options.series:
        print_series([host for host in load_hosts(options.directory)
                      if re.fullmatch(options.hosts, host["host"])], options.series, options.step)
    else:
        print(format_diagnosis(options.directory), end="")


if __name__ == "__main__":
    main()
