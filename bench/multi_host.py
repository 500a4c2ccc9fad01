#!/usr/bin/env python3
"""Runs one host's part of the `exchange` scenario: its etcd member, node, collectors and analysts.

Start it on every host with the same arguments except --host. The hosts agree on the seed, the start
time and the end through the cluster's etcd. docs/scaling.md has an example.
"""

import argparse
import base64
import contextlib
import copy
import datetime
import http.client
import json
import os
import random
import ssl
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from host_usage import read_host_counters, read_program_cpu_seconds, subtract_counters

STARTUP_TIMEOUT_SECONDS = 90
START_DELAY_SECONDS = 4
PLAN_KEY = b"trafmat-bench/plan"
WARM_UP_PLAN_KEY = b"trafmat-bench/warm-up-plan"
FINISHED_KEY = b"trafmat-bench/finished"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--host", required=True, help="this host, as named in `trafmat init`")
    parser.add_argument("--site", required=True, type=Path, help="the output of `trafmat init`")
    parser.add_argument("--output-dir", required=True, type=Path, help="receives logs and records")
    parser.add_argument("--analyst-host", required=True, help="runs the analysts")
    parser.add_argument(
        "--collector-hosts", type=lambda text: text.split(","), metavar="LIST",
        help="hosts that may run collectors; a feed prefers its leader's (default: all)")
    parser.add_argument("--collector-memory", default="256MiB", metavar="SIZE",
                        help="memory that this host's collectors touch before the traffic starts")
    parser.add_argument("--start-time", type=float, metavar="UNIX_SECONDS",
                        help="when the traffic starts (default: once the cluster is ready)")
    parser.add_argument("--join-time", type=float, metavar="SECONDS",
                        help="start this host's node only that long after the traffic")
    parser.add_argument("--warm-up", metavar="DURATION",
                        help="first send traffic for this long, recorded in OUTPUT_DIR/warm-up")
    parser.add_argument("traffic_options", nargs="*", help="after --, such as --rate 1G")
    return parser.parse_args()


def get_host(address: str) -> str:
    return address.rpartition(":")[0]


def wait_for_value(get_value: Callable[[], Any], description: str) -> Any:
    deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
    while not (value := get_value()):
        if time.monotonic() > deadline:
            sys.exit(f"{description} is missing after {STARTUP_TIMEOUT_SECONDS} s")
        time.sleep(0.5)
    return value


class HttpsClient:
    """Keeps a connection to one of `addresses`, and tries another after a failure."""

    def __init__(self, addresses: list[str], context: ssl.SSLContext, headers: dict[str, str]):
        self.connections = [http.client.HTTPSConnection(address, timeout=3, context=context)
                            for address in addresses]
        self.headers = headers

    def fetch_body(self, path: str, body: str | None = None) -> str:
        """Returns an empty string unless the status is 200."""
        connection = self.connections[0]
        try:
            connection.request("GET" if body is None else "POST", path, body, self.headers)
            response = connection.getresponse()
            text = response.read().decode()
            return text if response.status == 200 else ""
        except (OSError, http.client.HTTPException):
            connection.close()
            random.shuffle(self.connections)
            return ""


class HostRun:
    def __init__(self, options: argparse.Namespace, cleanup: contextlib.ExitStack):
        self.options = options
        self.cleanup = cleanup
        self.site = options.site.resolve()
        self.output_directory = options.output_dir.resolve()
        cluster = json.loads((self.site / "collector/cluster.json").read_text())
        self.etcd_addresses = [member["client_address"] for member in cluster["etcd"]]
        self.node_addresses = [node["http_address"] for node in cluster["nodes"]]
        context = ssl.create_default_context(cafile=self.site / "collector/ca.pem")
        context.load_cert_chain(self.site / "node-0/node.pem", self.site / "node-0/node-key.pem")
        token = next(self.site.glob("tokens/analyst*.token")).read_text().strip()
        headers = {"Authorization": f"Bearer {token}"}
        self.etcd = HttpsClient(self.etcd_addresses, context, {})
        self.any_node = HttpsClient(self.node_addresses, context, headers)
        self.local_nodes = {
            node: HttpsClient([address], context, headers)
            for node, address in enumerate(self.node_addresses) if get_host(address) == options.host
        }

    def call_etcd(self, method: str, **fields: bytes) -> Any:
        request = {name: base64.b64encode(value).decode() for name, value in fields.items()}
        return json.loads(self.etcd.fetch_body(f"/v3/kv/{method}", json.dumps(request)) or "{}")

    def publish_value(self, key: bytes, value: object) -> None:
        wait_for_value(lambda: self.call_etcd("put", key=key, value=json.dumps(value).encode()),
                       "a response from etcd")

    def read_value(self, key: bytes) -> Any:
        entries = self.call_etcd("range", key=key).get("kvs")
        return entries and json.loads(base64.b64decode(entries[0]["value"]))

    def start_process(self, name: str, *command: object,
                      directory: Path | None = None) -> subprocess.Popen[bytes]:
        with (self.output_directory / f"{name}.log").open("w") as log:
            process = subprocess.Popen([*map(str, command)], cwd=directory, stdout=log, stderr=log)
        self.cleanup.enter_context(process)
        self.cleanup.callback(process.kill)
        return process

    def start_etcd_members(self) -> None:
        for member, address in enumerate(self.etcd_addresses):
            if get_host(address) == self.options.host:
                self.start_process(f"etcd-{member}", "sh", "-ac", ". ./etcd.env; exec etcd",
                                   directory=self.site / f"etcd-{member}")

    def start_nodes(self) -> None:
        for node in self.local_nodes:
            self.start_process(f"node-{node}", "trafmat", "node",
                               "--config", self.site / f"node-{node}/node.toml")

    def make_plan(self) -> dict[str, Any] | None:
        """Returns None until the cluster is ready."""
        status = json.loads(self.any_node.fetch_body("/v1/status") or "{}")
        if not status.get("healthy") or not self.any_node.fetch_body("/v1/ready"):
            return None
        hosts = [get_host(self.node_addresses[feed["leader"]]) for feed in status["feeds"]]
        allowed_hosts = self.options.collector_hosts or hosts
        for feed, host in enumerate(hosts):
            if host not in allowed_hosts:
                # Feed 0 is the scan, which occupies its host.
                hosts[feed] = min(allowed_hosts,
                                  key=lambda name: (name == hosts[0], hosts.count(name)))
        return {"seed": random.getrandbits(32), "collector_hosts": hosts,
                "start_time": self.options.start_time or time.time() + START_DELAY_SECONDS}

    def start_load(self, plan: dict[str, Any]) -> list[subprocess.Popen[bytes]]:
        host = self.options.host
        start_time = datetime.datetime.fromtimestamp(plan["start_time"], datetime.timezone.utc)
        common_options = [
            "--cluster", self.site / "collector/cluster.json", "--token-dir", self.site / "tokens",
            "--feed-count", len(plan["collector_hosts"]), "--seed", plan["seed"],
            "--start-time", start_time.isoformat(), *self.options.traffic_options]
        processes = []
        feeds = [str(feed) for feed, name in enumerate(plan["collector_hosts"]) if name == host]
        if feeds:
            processes.append(self.start_process(
                "collectors", "trafmat", "simulate", "--scenario", "exchange", *common_options,
                "--feeds", ",".join(feeds), "--preallocated-memory", self.options.collector_memory,
                "--record", self.output_directory / f"collectors-{host}.record"))
        if host == self.options.analyst_host:
            processes.append(self.start_process(
                "analysts", "trafmat", "bench", "exchange", *common_options,
                "--external-collectors", "--node-config", self.site / "node-0/node.toml",
                "--record", self.output_directory / "analysts.record"))
        return processes

    def measure_usage(self, start_time: float, is_finished: Callable[[], bool]) -> None:
        """Writes host-HOST.json for diagnose_run.py, with one sample for each second."""
        time.sleep(max(0, start_time - time.time()))
        initial_program_seconds = read_program_cpu_seconds()
        counters = [read_host_counters()]
        while not is_finished():
            time.sleep(max(0, start_time + len(counters) - time.time()))
            counters.append(read_host_counters())
        (self.output_directory / f"host-{self.options.host}.json").write_text(json.dumps({
            "host": self.options.host,
            "core_count": os.cpu_count(),
            "samples": [*map(subtract_counters, counters[1:], counters)],
            "program_cpu_seconds":
                subtract_counters(read_program_cpu_seconds(), initial_program_seconds),
            "metrics": "".join(node.fetch_body("/metrics") for node in self.local_nodes.values()),
        }))

    def agree_on_plan(self, key: bytes) -> Any:
        if self.options.host == self.options.analyst_host:
            self.publish_value(key, wait_for_value(self.make_plan, "a healthy cluster"))
        return wait_for_value(lambda: self.read_value(key), "the analyst host's plan")

    def run_warm_up(self) -> int:
        """Opens the cluster's connections. Returns the seed, which later traffic must continue."""
        plan = self.agree_on_plan(WARM_UP_PLAN_KEY)
        options = copy.copy(self.options)
        options.output_dir = self.output_directory / "warm-up"
        options.output_dir.mkdir(exist_ok=True)
        parser = argparse.ArgumentParser()
        parser.add_argument("--duration")
        options.traffic_options = [*parser.parse_known_args(options.traffic_options)[1],
                                   "--duration", options.warm_up]
        for process in HostRun(options, self.cleanup).start_load(plan):
            process.wait()
        return int(plan["seed"])

    def run_scenario(self) -> int:
        """Returns 0 if this host's collectors and analysts succeeded."""
        self.output_directory.mkdir(parents=True, exist_ok=True)
        self.start_etcd_members()
        if self.options.join_time is None:
            self.start_nodes()
        is_analyst_host = self.options.host == self.options.analyst_host
        continuation = {"seed": self.run_warm_up()} if self.options.warm_up else {}
        plan = self.agree_on_plan(PLAN_KEY) | continuation
        if self.read_value(FINISHED_KEY):
            sys.exit("the data directories hold an earlier run; remove them on every host")
        processes = self.start_load(plan)
        if self.options.join_time is not None:
            time.sleep(max(0, plan["start_time"] + self.options.join_time - time.time()))
            self.start_nodes()

        def is_finished() -> bool:
            if any(process.poll() is None for process in processes):
                return False
            # A host that was cut off may find etcd already stopped.
            return is_analyst_host or "kvs" in wait_for_value(
                lambda: self.call_etcd("range", key=FINISHED_KEY), "a response from etcd")

        self.measure_usage(plan["start_time"], is_finished)
        if is_analyst_host:
            self.publish_value(FINISHED_KEY, True)
        # Until the other hosts have read FINISHED_KEY and their metrics.
        time.sleep(1.5 + len(self.node_addresses) / 100)
        return int(any(process.returncode for process in processes))


if __name__ == "__main__":
    with contextlib.ExitStack() as exit_stack:
        sys.exit(HostRun(parse_arguments(), exit_stack).run_scenario())
