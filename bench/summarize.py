#!/usr/bin/env python3
"""Usage: bench/summarize.py REPORT.json...

Prints the main figures of each `trafmat bench --json` report, for comparing runs.
"""

import json
import sys
from pathlib import Path
from typing import Any

Row = dict[str, Any]


def format_value(value: object) -> str:
    if isinstance(value, float):
        return f"{value:.0f}" if 10 <= value < 1e6 else f"{value:.3g}"
    return "-" if value is None else str(value)


def format_rows(rows: list[Row], *columns: str) -> str:
    return " ".join("/".join(format_value(row[column]) for column in columns) for row in rows)


def format_fields(row: Row) -> str:
    return " ".join(f"{name}={format_value(value)}" for name, value in row.items())


def format_faults(report: Row) -> str:
    return format_rows(report.get("faults", []), "fault", "max_query_ms", "refused",
                       "max_acknowledgement_gap_ms", "all_levels_answered_ms")


def summarize_report(report: Row) -> dict[str, str]:
    probes = [row for row in report["seal_to_answer"] if row["max_ms"] is not None]
    slowest_probes = sorted(probes, key=lambda row: -float(row["max_ms"]))
    return {
        report["scenario"]["name"]: format_rows(
            [report], "valid", "packets_per_second", "cpu_ns_per_packet"),
        "cpu ns": format_rows(report["cpu"], "ns_per_packet"),
        "cpu max/mean": format_rows(report["cpu"][2:6], "max_over_mean"),
        "ack p99/p999": format_rows(
            report["acknowledgement_latency"][1:], "batches", "p99_ms", "p999_ms"),
        "backlog/gap/lag": format_rows(
            [report["ingest"]],
            "max_collector_backlog_ms", "max_acknowledgement_gap_ms", "max_tile_lag_ms"),
        "query p99/refused": format_rows(report["query_latency"], "p99_ms", "refused"),
        "stored count/p50/p99": format_rows(
            [report["stored_summary_latency"]] if "stored_summary_latency" in report else [],
            "count", "p50_ms", "p99_ms"),
        "slowest": format_rows(report["slowest_queries"][:1], "class", "level", "response_ms"),
        "seal": format_rows(slowest_probes[:1], "windows", "level", "max_ms"),
        "staleness": format_rows(report["staleness"], "max_ms"),
        "memory sum/max/spill/link/balance": format_rows(
            [report["node_memory"]], "sum_of_peaks_bytes", "max_peak_bytes", "peak_spilled_bytes",
            "peak_bytes_per_link", "peak_tile_max_over_mean"),
        "disk used/per packet/balance": format_rows(
            [report["disk"]], "peak_used_bytes", "bytes_per_packet", "max_over_mean"),
        "fault/query/refused/gap/levels": format_faults(report),
        "overload": format_fields(report.get("overload", {})),
        "violations": ",".join(sorted({row["kind"] for row in report["violations"]})),
    }


if __name__ == "__main__":
    for path in sys.argv[1:]:
        summary = summarize_report(json.loads(Path(path).read_text()))
        print("; ".join(f"{label} {text}" for label, text in summary.items() if text))
