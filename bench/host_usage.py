"""Reads a Linux machine's cumulative CPU, network and disk counters."""

import collections
import contextlib
import os
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
STORAGE_COUNTER_NAMES = ["write_bytes", "read_bytes"]


def read_host_counters() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:9]
    user, nice, system, _, iowait, irq, softirq, steal = (int(n) / TICKS_PER_SECOND for n in ticks)
    interfaces = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    interfaces = [fields for fields in interfaces if fields[0] != "lo:"]
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines()
                     if line.startswith("Tcp:"))
    return {
        "user_seconds": user + nice,
        "system_seconds": system + irq + softirq,
        "steal_seconds": steal,
        "iowait_seconds": iowait,
        # A sum would count tunnelled traffic twice.
        "received_bytes": max((int(fields[1]) for fields in interfaces), default=0),
        "sent_bytes": max((int(fields[9]) for fields in interfaces), default=0),
        "retransmissions": int(values[names.index("RetransSegs")]),
    }


def read_storage_counters(pids: list[int]) -> dict[int, dict[str, float]]:
    """Returns the bytes that each running process among `pids` moved to and from disks."""
    counters: dict[int, dict[str, float]] = {}
    for pid in pids:
        with contextlib.suppress(OSError):
            fields = dict(line.split(": ")
                          for line in Path(f"/proc/{pid}/io").read_text().splitlines())
            counters[pid] = {name: int(fields[name]) for name in STORAGE_COUNTER_NAMES}
    return counters


def read_thread_times(pids: list[int]) -> dict[tuple[str, str], float]:
    """Returns the seconds that each thread of `pids` has run, and has waited for a processor.

    A key is the thread id and a counter name, such as `worker_run_seconds`.
    """
    times: dict[tuple[str, str], float] = {}
    for pid in pids:
        with contextlib.suppress(OSError):
            for path in Path(f"/proc/{pid}/task").iterdir():
                name = (path / "comm").read_text().strip()
                for state, value in zip(["run", "queue"], (path / "schedstat").read_text().split()):
                    times[path.name, f"{name}_{state}_seconds"] = int(value) / 1e9
    return times


def list_child_pids(pid: int) -> list[int]:
    children: list[int] = []
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            children += map(int, path.read_text().split())
    return children


def read_program_cpu_seconds() -> dict[str, float]:
    """Returns the CPU time of the running processes, summed by program name."""
    seconds: dict[str, float] = collections.defaultdict(float)
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            name, _, fields = path.read_text().partition("(")[2].rpartition(")")
            seconds[name.split("/")[0]] += sum(map(int, fields.split()[11:13])) / TICKS_PER_SECOND
    return seconds


def subtract_counters(after: dict[str, float], before: dict[str, float]) -> dict[str, float]:
    return {name: round(value - before.get(name, 0), 3) for name, value in after.items()}
