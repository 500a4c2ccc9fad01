#!/usr/bin/env python3
"""Measures how a cluster's costs grow with its node count, on one machine.

For each node count, starts a cluster and prints its resource use while idle, its resource use
during `trafmat bench` with the arguments after `--` (if any), the cost of each kind of query on
that traffic, and its failure detection times.
"""

import argparse
import ctypes
import json
import os
import re
import signal
import ssl
import statistics
import subprocess
import tempfile
import time
import tomllib
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

JsonObject = dict[str, Any]
Sample = dict[str, float]

PARALLEL_REQUEST_COUNT = 8
POLL_SECONDS = 0.01
TIMEOUT_SECONDS = 180
QUERY_REPEAT_COUNT = 4
# The number of feeds (negative: all but that many) and the other parameters.
QUERY_KINDS = [(1, "level=20"), (4, "level=22"), (-1, "level=17"), (-1, "level=19"),
               (-1, "level=20"), (-1, "level=22"), (-1, "level=22&index=open"),
               (-1, "level=22&metrics=all")]


def wait_until(condition: Callable[[], bool]) -> float:
    """Returns the seconds until condition() was true."""
    start_time = time.monotonic()
    while not condition():
        if time.monotonic() - start_time > TIMEOUT_SECONDS:
            raise TimeoutError(f"condition is false after {TIMEOUT_SECONDS} s")
        time.sleep(POLL_SECONDS)
    return time.monotonic() - start_time


def fetch_text(address: str, target: str, tls: ssl.SSLContext | None = None) -> str:
    url = f"{'https' if tls else 'http'}://{address}{target}"
    with urllib.request.urlopen(url, timeout=TIMEOUT_SECONDS, context=tls) as response:
        return str(response.read().decode())


def read_metrics(node: JsonObject) -> Sample:
    text = fetch_text(node["http_address"], "/metrics")
    return {name: float(value)
            for name, value in re.findall(r"^trafmat_(.+) (\S+)$", text, re.MULTILINE)}


def read_etcd_usage(member: JsonObject, node_config_path: Path) -> Sample:
    config = tomllib.loads(node_config_path.read_text())
    authority, certificate, key = (node_config_path.parent / config[f"etcd_{name}_file"]
                                   for name in ("ca", "certificate", "private_key"))
    tls = ssl.create_default_context(cafile=authority)
    tls.load_cert_chain(certificate, key)
    text = fetch_text(member["client_address"], "/metrics", tls)
    counts = re.findall(r"^grpc_server_started_total.* (\S+)$", text, re.MULTILINE)
    return read_process_usage(member) | {"requests": sum(map(float, counts))}


def read_cpu_seconds(process: JsonObject) -> float:
    clock = ctypes.c_int()
    if error_number := ctypes.CDLL(None).clock_getcpuclockid(process["pid"], ctypes.byref(clock)):
        raise OSError(error_number, f"pid={process['pid']} has no CPU clock")
    return time.clock_gettime(clock.value)


def read_process_usage(process: JsonObject) -> Sample:
    directory = Path(f"/proc/{process['pid']}")
    status = dict(line.split(":", 1) for line in (directory / "status").read_text().splitlines())
    socket_count = 0
    for descriptor in (directory / "fd").iterdir():
        with suppress(FileNotFoundError):
            socket_count += os.readlink(descriptor).startswith("socket:")
    return {
        "cpu_seconds": read_cpu_seconds(process),
        "threads": int(status["Threads"]),
        "sockets": socket_count,
        "peak_resident_mib": int(status["VmHWM"].split()[0]) / 1024,
        "time": time.monotonic(),
    }


def take_snapshot(cluster: JsonObject) -> dict[str, list[Sample]]:
    with ThreadPoolExecutor(PARALLEL_REQUEST_COUNT) as pool:
        nodes = pool.map(lambda node: read_metrics(node) | read_process_usage(node),
                         cluster["nodes"])
        config_path = Path(cluster["nodes"][0]["config_path"])
        return {"nodes": list(nodes),
                "etcd": [read_etcd_usage(member, config_path) for member in cluster["etcd"]]}


def compute_rates(before: list[Sample], after: list[Sample], name: str) -> list[float]:
    return [(new.get(name, 0) - old.get(name, 0)) / (new["time"] - old["time"])
            for old, new in zip(before, after)]


def print_distribution(label: str, values: list[float]) -> None:
    print(f"  {label:50} total {sum(values):9.1f}  min {min(values):8.1f}  "
          f"mean {sum(values) / len(values):8.1f}  max {max(values):8.1f}", flush=True)


@contextmanager
def report_usage(title: str, cluster: JsonObject) -> Iterator[None]:
    before = take_snapshot(cluster)
    yield
    after = take_snapshot(cluster)
    print(f"{title}, placement versions {before['nodes'][0]['placement_version']:.0f} to "
          f"{after['nodes'][0]['placement_version']:.0f}:")
    for kind in ("nodes", "etcd"):
        rates = compute_rates(before[kind], after[kind], "cpu_seconds")
        print_distribution(f"{kind} CPU, percent of a core", [100 * rate for rate in rates])
    print_distribution("etcd requests/s", compute_rates(before["etcd"], after["etcd"], "requests"))
    for name in ("query_evaluations", "evaluation_full_exchanges"):
        print_distribution(f"{name}/s",
                           compute_rates(before["nodes"], after["nodes"], f"{name}_total"))
    for name in ("threads", "sockets", "peak_resident_mib", "placement_tiles", "placement_feeds"):
        print_distribution(name, [node[name] for node in after["nodes"]])
    for name in sorted(after["nodes"][0]):
        if match := re.fullmatch(r'rpc_(\w+)_total{method="(.+)"}', name):
            divisor = 1e6 if "bytes" in match[1] else 1
            rates = [rate / divisor
                     for rate in compute_rates(before["nodes"], after["nodes"], name)]
            if sum(rates) >= 1:
                print_distribution(f"{match[2]} {match[1].replace('_bytes', ' MB')}/s", rates)


def report_query_costs(cluster: JsonObject, feed_count: int) -> None:
    """Times queries one by one. Their CPU time is the nodes' excess over idle.

    Distinct feeds and a filter that excludes one address keep the answers out of the caches.
    """
    def read_clocks() -> tuple[float, float]:
        return sum(map(read_cpu_seconds, cluster["nodes"])), time.monotonic()

    start_cpu, start_time = read_clocks()
    time.sleep(1)
    end_cpu, end_time = read_clocks()
    idle_cores = (end_cpu - start_cpu) / (end_time - start_time)
    for selected_count, parameters in QUERY_KINDS:
        selected_count %= feed_count
        label = f"{selected_count} feeds, {parameters}"
        latencies = []
        start_cpu, start_time = read_clocks()
        try:
            for first_feed in range(1, QUERY_REPEAT_COUNT + 1):
                feeds = ",".join(str((first_feed + index) % feed_count)
                                 for index in range(selected_count))
                query_time = time.monotonic()
                fetch_text(cluster["nodes"][-1]["http_address"],
                           f"/v1/query?{parameters}&feeds={feeds}&exclude_sources=0.0.0.0")
                latencies.append(time.monotonic() - query_time)
        except urllib.error.HTTPError as error:
            print(f"  {label:50} status {error.code}")
            continue
        end_cpu, end_time = read_clocks()
        cpu_seconds = (end_cpu - start_cpu - idle_cores * (end_time - start_time)) / len(latencies)
        print(f"  {label:50} CPU {1000 * cpu_seconds:7.0f} ms  "
              f"latency {1000 * statistics.median(latencies):6.0f} ms", flush=True)


def report_detection_time(cluster: JsonObject, node_index: int,
                          signal_number: signal.Signals) -> None:
    observer = cluster["nodes"][len(cluster["nodes"]) // 2]
    up_count = read_metrics(observer)["cluster_nodes_up"]
    os.kill(cluster["nodes"][node_index]["pid"], signal_number)
    seconds = wait_until(lambda: read_metrics(observer)["cluster_nodes_up"] < up_count)
    print(f"{signal_number.name}: a distant node saw the new placement after {seconds:.2f} s")


@contextmanager
def run_cluster(options: argparse.Namespace, node_count: int) -> Iterator[Path]:
    with tempfile.TemporaryDirectory(dir=options.data_dir) as directory:
        cluster_file = Path(directory) / "cluster.json"
        command = [options.binary, "up", "--data-dir", directory, "--base-port", options.base_port,
                   "--nodes", str(node_count), "--feeds", options.feeds,
                   "--memory-limit", options.memory_limit, "--set", "retention_age=25s"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as supervisor:
            try:
                seconds = wait_until(lambda: cluster_file.exists() or supervisor.poll() is not None)
                if supervisor.returncode is not None:
                    raise subprocess.CalledProcessError(supervisor.returncode, command)
                print(f"== {node_count} nodes, ready after {seconds:.1f} s", flush=True)
                yield cluster_file
            finally:
                supervisor.terminate()


def measure_cluster(options: argparse.Namespace, cluster_file: Path) -> None:
    cluster = json.loads(cluster_file.read_text())
    with report_usage("Idle", cluster):
        time.sleep(options.idle_seconds)
    if options.bench_arguments:
        with report_usage("During the benchmark", cluster):
            subprocess.run([options.binary, "bench", *options.bench_arguments,
                            "--cluster", cluster_file, "--feeds", options.feeds], check=False)
        print("Queries on the idle cluster:")
        report_query_costs(cluster, int(options.feeds))
    report_detection_time(cluster, 0, signal.SIGKILL)
    report_detection_time(cluster, 1, signal.SIGSTOP)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default=Path(__file__).parents[1] / "build" / "trafmat")
    parser.add_argument("--data-dir", default="/var/tmp", help="parent of the temporary directory")
    parser.add_argument("--nodes", default="8,32,128,400", help="node counts, each at least 4")
    parser.add_argument("--base-port", default="0", help="0 selects free ports")
    parser.add_argument("--feeds", default="64")
    parser.add_argument("--memory-limit", default="192MiB", help="per node")
    parser.add_argument("--idle-seconds", type=float, default=10)
    parser.add_argument("bench_arguments", nargs="*")
    options = parser.parse_args()
    for node_count in map(int, options.nodes.split(",")):
        with run_cluster(options, node_count) as cluster_file:
            measure_cluster(options, cluster_file)


if __name__ == "__main__":
    main()
