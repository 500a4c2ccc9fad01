"""Records a host's counters and its nodes' metrics each second, for diagnose_run.py."""

import collections
import os
import threading
import time
from collections.abc import Callable
from typing import Any

from host_usage import (STORAGE_COUNTER_NAMES, read_host_counters, read_program_cpu_seconds,
                        read_storage_counters, read_thread_times, subtract_counters)
from https_client import HttpsClient

THREAD_COUNTER_NAMES = [
    f"{thread}_{state}_seconds" for state in ["run", "queue"]
    for thread in ["worker", "io", "query", "tiles", "disk-write", "disk-read", "prefault"]]


def read_metrics(nodes: list[HttpsClient]) -> dict[str, float]:
    """Returns the sum over `nodes` of each series, except histogram buckets."""
    metrics: dict[str, float] = collections.defaultdict(float)
    for node in nodes:
        for line in node.fetch_body("/metrics").splitlines():
            if line.startswith("trafmat_") and "_bucket{" not in line:
                name, _, value = line.removeprefix("trafmat_").rpartition(" ")
                metrics[name] += float(value)
    return metrics


class HostSampler:
    """Samples from `start_time`, in Unix seconds. `list_node_pids` names the current processes."""

    def __init__(self, start_time: float, nodes: list[HttpsClient],
                 list_node_pids: Callable[[], list[int]]):
        self.start_time = start_time
        self.nodes = nodes
        self.list_node_pids = list_node_pids
        self.storage_counters: dict[int, dict[str, float]] = {}  # The last reading of each pid.
        self.counters: list[dict[str, float]] = []
        self.metrics: list[dict[str, float]] = []
        self.thread_times: dict[tuple[str, str], float] = {}  # The last reading of each thread.
        self.thread_totals = dict.fromkeys([*THREAD_COUNTER_NAMES, "busiest_loop_seconds"], 0.0)
        self.initial_program_seconds = read_program_cpu_seconds()
        self.stop_event = threading.Event()
        # A node that does not respond must not delay the host's counters.
        self.threads = [threading.Thread(target=self.run_each_second, args=[action], daemon=True)
                        for action in [self.sample_counters, self.sample_metrics]]
        for thread in self.threads:
            thread.start()

    def run_each_second(self, action: Callable[[int], None]) -> None:
        second = 0
        while not self.stop_event.wait(self.start_time + second - time.time()):
            action(second)
            second += 1

    def add_thread_times(self) -> None:
        times = read_thread_times(self.list_node_pids())
        loop_seconds = [0.0]
        for (thread, name), seconds in times.items():
            increase = seconds - self.thread_times.get((thread, name), 0)
            if name in self.thread_totals:
                self.thread_totals[name] += increase
            if name in ("io_run_seconds", "query_run_seconds", "tiles_run_seconds"):
                loop_seconds.append(increase)
        self.thread_totals["busiest_loop_seconds"] += max(loop_seconds)
        self.thread_times |= times

    def sample_counters(self, _second: int) -> None:
        self.storage_counters |= read_storage_counters(self.list_node_pids())
        self.add_thread_times()
        self.counters.append(read_host_counters() | self.thread_totals | {
            name: sum(counters[name] for counters in self.storage_counters.values())
            for name in STORAGE_COUNTER_NAMES})

    def sample_metrics(self, second: int) -> None:
        is_late = time.time() > self.start_time + second + 1
        self.metrics.append({} if is_late else read_metrics(self.nodes))

    def finish_record(self) -> dict[str, Any]:
        """Each list has one entry per second; a metric that was not read is None."""
        self.stop_event.set()
        for thread in self.threads:
            thread.join()
        self.sample_counters(len(self.counters))
        self.metrics.append(read_metrics(self.nodes))
        return {
            "core_count": os.cpu_count(),
            "node_count": len(self.nodes),
            "samples": [*map(subtract_counters, self.counters[1:], self.counters)],
            "program_cpu_seconds":
                subtract_counters(read_program_cpu_seconds(), self.initial_program_seconds),
            "metrics": {name: [sample.get(name) for sample in self.metrics]
                        for name in sorted(set().union(*self.metrics))},
        }
