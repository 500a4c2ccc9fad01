#!/usr/bin/env python3
"""Shows where the time of a run of multi_host.py went, from the analyst host's output directory.

The run needs SPDLOG_LEVEL=info,phases=debug in the environment of every host.
"""

import argparse
import collections
import dataclasses
import re
import statistics
from collections.abc import Iterable, Sequence
from pathlib import Path

from diagnose_run import load_hosts
from summarize import Row

# A shard that ended later than this after its scatter was replaced. Covers clock offsets.
MAX_SHARD_OVERRUN_MS = 30
LISTED_NODE_COUNT = 4


@dataclasses.dataclass
class Trace:
    """One line of PhaseTrace."""

    process: str
    id: str
    start_ms: float  # From the start of the traffic.
    values: dict[str, int]
    phase_ms: dict[str, float]

    def get_end_ms(self) -> float:
        return self.start_ms + sum(self.phase_ms.values())


def load_traces(directory: Path, start_time: float) -> dict[str, list[Trace]]:
    """Returns the traces by kind."""
    traces = collections.defaultdict(list)
    for path in directory.glob("*.log"):
        for kind, trace_id, start, fields in re.findall(r"trace=(\w+) id=(\w+) start=(\d+)(.*)",
                                                        path.read_text()):
            trace = Trace(path.stem, trace_id, int(start) / 1e3 - start_time * 1e3, {}, {})
            for name, unit, value in re.findall(r" (\w+?)(_us)?=(\d+)", fields):
                if unit:
                    trace.phase_ms[name] = trace.phase_ms.get(name, 0) + int(value) / 1e3
                else:
                    trace.values[name] = int(value)
            traces[kind].append(trace)
    return traces


def get_quantile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(fraction * len(ordered)))] if ordered else 0


def format_distribution(label: str, values: Sequence[float]) -> str:
    return (f"  {label:<28} p50 {get_quantile(values, 0.5):7.1f}  p99 "
            f"{get_quantile(values, 0.99):8.1f}  mean {statistics.fmean(values or [0]):7.1f} ms")


def format_phases(traces: list[Trace]) -> list[str]:
    names = dict.fromkeys(name for trace in traces for name in trace.phase_ms)
    return [format_distribution(name, [trace.phase_ms.get(name, 0) for trace in traces])
            for name in names]


def format_last_nodes(nodes: Sequence[object]) -> str:
    return "  most often last: " + ", ".join(
        f"{node} {count / len(nodes):.0%}"
        for node, count in collections.Counter(nodes).most_common(LISTED_NODE_COUNT))


def format_part_writes(traces: list[Trace]) -> list[str]:
    traces = [trace for trace in traces if "last_node" in trace.values]
    phases = ["half", "ninety_percent", "last"]
    return [f"{len(traces)} frames, until this share of the parts was durable:",
            *(format_distribution(phase, [
                sum(trace.phase_ms.get(name, 0) for name in phases[:index + 1])
                for trace in traces]) for index, phase in enumerate(phases)),
            format_last_nodes([f"node-{trace.values['last_node']}" for trace in traces])]


def format_scatters(evaluations: list[Trace], shards: list[Trace]) -> list[str]:
    shards_by_id = collections.defaultdict(list)
    for shard in shards:
        if "compute" in shard.phase_ms:
            # A relay's wait for its members is theirs.
            shard.phase_ms.pop("members", None)
            shards_by_id[shard.id].append(shard)
    end_times: dict[float, list[float]] = {0.5: [], 0.9: [], 1: []}
    early_shards: list[Trace] = []
    last_shards: list[Trace] = []
    for evaluation in evaluations:
        deadline = (evaluation.start_ms + evaluation.phase_ms.get("scatter", 0)
                    + MAX_SHARD_OVERRUN_MS)
        used = sorted((shard for shard in shards_by_id[evaluation.id]
                       if shard.get_end_ms() <= deadline), key=Trace.get_end_ms)
        if "scatter" not in evaluation.phase_ms or len(used) < 2:
            continue
        for fraction, times in end_times.items():
            times.append(get_quantile(map(Trace.get_end_ms, used), fraction) - evaluation.start_ms)
        used = [dataclasses.replace(shard, phase_ms={
            "request": shard.start_ms - evaluation.start_ms, **shard.phase_ms}) for shard in used]
        early_shards += used[:int(0.9 * len(used))]
        last_shards.append(used[-1])
    return [f"{len(last_shards)} scatters, until this share of the shards was scanned:",
            *(format_distribution(f"{fraction:.0%}", times)
              for fraction, times in end_times.items()),
            "The first 90% of the shards:", *format_phases(early_shards),
            "The last shard:", *format_phases(last_shards),
            format_last_nodes([shard.process for shard in last_shards])]


def format_host_times(label: str, hosts: list[Row], seconds: slice) -> list[str]:
    """Rates are per second, so times become cores."""
    rates = {host["host"]: {name: statistics.fmean(sample[name]
                                                   for sample in host["samples"][seconds])
                            for name in host["samples"][0]}
             for host in hosts if host["samples"][seconds]}
    lines = [f"{len(rates)} {label}, in cores or MB/s: mean, and the highest"]
    for name in next(iter(rates.values()), {}):
        highest_host = max(rates, key=lambda host: rates[host][name])
        scale = 1e-6 if name.endswith("bytes") else 1
        if highest := rates[highest_host][name] * scale:
            mean = statistics.fmean(rate[name] for rate in rates.values()) * scale
            lines.append(f"  {name:<28} {mean:8.2f} {highest:8.2f} {highest_host}")
    return lines


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("begin", type=int, help="seconds from the start of the traffic")
    parser.add_argument("end", type=int)
    options = parser.parse_args()
    hosts = load_hosts(options.directory)
    all_traces = load_traces(options.directory, hosts[0]["start_time"])

    def select_traces(kind: str) -> list[Trace]:
        return [trace for trace in all_traces[kind]
                if options.begin <= trace.start_ms / 1e3 < options.end]

    lines = format_part_writes(select_traces("parts"))
    lines += format_scatters(select_traces("evaluation"), all_traces["shard"])
    for kind in ["admission", "evaluation", "layers", "load"]:
        lines += [f"Phases of {len(select_traces(kind))} traces of kind {kind}:",
                  *format_phases(select_traces(kind))]
    seconds = slice(options.begin, options.end)
    lines += format_host_times("servers", [host for host in hosts if host["node_count"]], seconds)
    lines += format_host_times("collector hosts",
                               [host for host in hosts if not host["node_count"]], seconds)
    print(*lines, sep="\n")


if __name__ == "__main__":
    main()
