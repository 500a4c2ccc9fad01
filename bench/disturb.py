#!/usr/bin/env python3
"""Runs the `crash` scenario on one machine with another disturbance than a permanent kill.

The arguments after `--` go to `trafmat bench`. The output directory keeps the report and the logs.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

START_DELAY_SECONDS = 3


@contextmanager
def run_process(*arguments: Any) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(list(map(str, arguments)), stdout=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.terminate()


def set_affinity(pid: int, processors: str) -> None:
    subprocess.run(["taskset", "-apc", processors, str(pid)], check=True, capture_output=True)


def disturb_node(options: argparse.Namespace, node: dict[str, Any], stack: ExitStack) -> None:
    if options.event == "pause":
        os.kill(node["pid"], signal.SIGSTOP)
        try:
            time.sleep(options.seconds)
        finally:
            os.kill(node["pid"], signal.SIGCONT)
    elif options.event == "restart":
        os.kill(node["pid"], signal.SIGKILL)
        time.sleep(options.seconds)
        stack.enter_context(run_process(options.binary, "node", "--config", node["config_path"]))
    else:
        set_affinity(node["pid"], options.processors)


def run_scenario(options: argparse.Namespace, stack: ExitStack) -> None:
    data_directory = options.output_dir / "cluster"
    cluster_path = data_directory / "cluster.json"
    data_directory.mkdir(parents=True)
    stack.callback(shutil.rmtree, data_directory)
    cluster = stack.enter_context(run_process(
        options.binary, "up", "--data-dir", data_directory, "--nodes", options.nodes,
        "--feeds", options.feeds, "--base-port", options.base_port,
        *(f"--set={setting}" for setting in ["retention_age=25s", *options.set])))
    while not cluster_path.exists():
        if cluster.poll() is not None:
            raise SystemExit(f"trafmat up ended with exit_code={cluster.returncode}")
        time.sleep(0.1)
    stack.callback(shutil.copytree, data_directory / "logs", options.output_dir / "logs",
                   dirs_exist_ok=True)

    start_time = time.time() + START_DELAY_SECONDS
    bench = stack.enter_context(run_process(
        options.binary, "bench", "crash", "--cluster", cluster_path, "--feeds", options.feeds,
        "--start-time", f"{datetime.fromtimestamp(start_time, timezone.utc):%FT%T.%fZ}",
        "--crash-time", options.at, "--json", options.output_dir / "report.json",
        *options.bench_arguments))
    time.sleep(start_time + options.at - time.time())
    print(f"{datetime.now():%T.%f}: {options.event} node={options.node}")
    disturb_node(options, json.loads(cluster_path.read_text())["nodes"][options.node], stack)
    bench.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--event", choices=["pause", "restart", "confine"], required=True)
    parser.add_argument("--at", type=float, required=True, help="seconds after the start")
    parser.add_argument("--seconds", type=float, default=10, help="until the node returns")
    parser.add_argument("--processors", default="0", help="to which the node is confined")
    parser.add_argument("--node", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--feeds", type=int, default=16)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--base-port", type=int, default=16000)
    parser.add_argument("--binary", default=Path(__file__).parents[1] / "build" / "trafmat")
    parser.add_argument("--output-dir", type=Path, required=True)
    parser.add_argument("bench_arguments", nargs="*")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as stack:
        run_scenario(options, stack)
    report = json.loads((options.output_dir / "report.json").read_text())
    print(json.dumps(report["crash"]))
    for field in ["max_collector_backlog_ms", "max_query_ms"]:
        print(f"{field} by second:", *(round(row[field]) for row in report["timeline"]))


if __name__ == "__main__":
    main()
