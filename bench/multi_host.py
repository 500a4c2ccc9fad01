#!/usr/bin/env python3
"""Runs one host's part of a scenario: its etcd member, nodes, faults, collectors and analysts.

Start it on every host with the same arguments except --host. The hosts agree on the seed and the
start time, and exchange their results, through the cluster's etcd. The analyst host ends with all
results in its output directory, and prints a summary. docs/reference/benchmarking.md has an
example.
"""

import argparse
import contextlib
import datetime
import json
import os
import random
import ssl
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from diagnose_run import format_diagnosis
from etcd_store import EtcdStore, wait_for_value
from host_sampler import HostSampler
from host_usage import list_child_pids
from https_client import HttpsClient

STARTUP_TIMEOUT_SECONDS = 120
START_DELAY_SECONDS = 5
COLLECTOR_TIMEOUT_SECONDS = 70  # From the end of the analysts. A collector retries for 60 s.
UPLOAD_TIMEOUT_SECONDS = 20
ORACLE_TIMEOUT_SECONDS = 400
PROFILE_SECONDS = 5
# On several machines, these scenarios have the traffic of `exchange`.
SCENARIO_NAMES = {"failover": "exchange-failover", "zone-loss": "exchange-zone-loss"}


def parse_arguments() -> argparse.Namespace:
    def split_list(text: str) -> list[str]:
        return text.split(",")

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--host", required=True, help="this host's name")
    parser.add_argument("--site", required=True, type=Path, help="the output of `trafmat init`")
    parser.add_argument("--output-dir", required=True, type=Path, help="receives logs and records")
    parser.add_argument("--analyst-host", required=True, help="runs the analysts")
    parser.add_argument("--collector-hosts", required=True, type=split_list, metavar="LIST",
                        help="feed N is collected on host N modulo their number")
    parser.add_argument("--scenario", default="exchange")
    parser.add_argument("--max-checked-level", default=27, type=int, metavar="LEVEL",
                        help="a lower level shortens the oracle, but the run is then not valid")
    parser.add_argument("--start-time", type=float, metavar="UNIX_SECONDS",
                        help="when the traffic starts (default: once the cluster is ready)")
    parser.add_argument("--warm-up", metavar="DURATION", help="first send traffic for this long")
    parser.add_argument("--join-time", type=float, metavar="SECONDS",
                        help="start this host's node only that long after the traffic")
    parser.add_argument("--fault", metavar="LIST",
                        help="replaces the scenario's faults, as in `trafmat bench`")
    parser.add_argument("--one-core-per-node", action="store_true",
                        help="restrict each node's first process to a processor of its own")
    parser.add_argument("--profile-time", type=float, metavar="SECONDS",
                        help=f"then profile this host with perf for {PROFILE_SECONDS} s")
    parser.add_argument("traffic_options", nargs="*", help="after --, such as --rate 1G")
    return parser.parse_args()


def get_host(address: str) -> str:
    return address.rpartition(":")[0]


class HostRun:
    def __init__(self, options: argparse.Namespace, cleanup: contextlib.ExitStack):
        self.options = options
        self.cleanup = cleanup
        self.host: str = options.host
        self.scenario: str = SCENARIO_NAMES.get(options.scenario, options.scenario)
        self.fault_options: list[str] = ["--fault", options.fault] if options.fault else []
        self.is_analyst_host = options.host == options.analyst_host
        self.site = options.site.resolve()
        self.output_directory = options.output_dir.resolve()
        self.cluster = cluster = json.loads((self.site / "collector/cluster.json").read_text())
        self.etcd_addresses = [member["client_address"] for member in cluster["etcd"]]
        node_addresses = [node["http_address"] for node in cluster["nodes"]]
        self.node_hosts = list(dict.fromkeys(map(get_host, node_addresses)))
        context = ssl.create_default_context(cafile=self.site / "collector/ca.pem")
        context.load_cert_chain(self.site / "node-0/node.pem", self.site / "node-0/node-key.pem")
        token = next(self.site.glob("tokens/analyst*.token")).read_text().strip()
        headers = {"Authorization": f"Bearer {token}"}
        self.store = EtcdStore(HttpsClient(self.etcd_addresses, context, {}))
        self.any_node = HttpsClient(node_addresses, context, headers)
        self.local_nodes = {
            node: HttpsClient([address], context, headers)
            for node, address in enumerate(node_addresses) if get_host(address) == self.host}
        self.etcd_pids: list[int] = []
        self.node_pids: dict[int, int] = {}
        self.injector_pid = 0
        self.node_cleanup = cleanup.enter_context(contextlib.ExitStack())

    def start_process(self, name: str, *command: object, directory: Path | None = None,
                      cleanup: contextlib.ExitStack | None = None) -> subprocess.Popen[bytes]:
        with (self.output_directory / f"{name}.log").open("w") as log:
            process = subprocess.Popen([*map(str, command)], cwd=directory, stdout=log, stderr=log)
        (cleanup or self.cleanup).enter_context(process)
        (cleanup or self.cleanup).callback(process.kill)
        return process

    def start_etcd_members(self) -> None:
        for member, address in enumerate(self.etcd_addresses):
            if get_host(address) == self.host:
                self.etcd_pids.append(self.start_process(
                    f"etcd-{member}", "sh", "-ac", ". ./etcd.env; exec etcd",
                    directory=self.site / f"etcd-{member}").pid)

    def start_nodes(self) -> None:
        processors = sorted(os.sched_getaffinity(0))
        for index, node in enumerate(self.local_nodes):
            # Each run creates a new cluster.
            (self.site / f"node-{node}/node.toml.cluster-id").unlink(missing_ok=True)
            prefix = ["taskset", "-c", processors[index % len(processors)]]
            self.node_pids[node] = self.start_process(
                f"node-{node}", *(prefix if self.options.one_core_per_node else []),
                "trafmat", "node", "--config", self.site / f"node-{node}/node.toml",
                cleanup=self.node_cleanup).pid

    def start_fault_injector(self, plan: dict[str, Any]) -> None:
        """Each host applies the scenario's faults to its own nodes."""
        for node, pid in self.node_pids.items():
            self.cluster["nodes"][node] |= {
                "pid": pid, "config_path": str(self.site / f"node-{node}/node.toml")}
        cluster_path = self.output_directory / "local.cluster"
        cluster_path.write_text(json.dumps(
            self.cluster | {"ca_file": str(self.site / "collector/ca.pem"), "key_file": ""}))
        self.injector_pid = self.start_process(
            f"faults-{self.host}", "trafmat", "bench-faults", self.scenario,
            "--cluster", cluster_path, *self.format_plan_options(plan),
            *self.options.traffic_options, *self.fault_options, "--log-dir", self.output_directory,
            "--record", self.output_directory / f"faults-{self.host}.record",
            cleanup=self.node_cleanup).pid

    def list_node_pids(self) -> list[int]:
        restarted_pids = list_child_pids(self.injector_pid) if self.injector_pid else []
        return [*self.node_pids.values(), *restarted_pids]

    def record_profile(self) -> None:
        self.start_process(f"perf-{self.host}", "perf", "record", "--all-cpus", "--freq", 499,
                           "--no-buildid", "sleep", PROFILE_SECONDS,
                           directory=self.output_directory)

    def write_profile(self) -> None:
        with (self.output_directory / f"profile-{self.host}.txt").open("w") as output:
            for sort_key in ["pid", "pid,sym"]:
                subprocess.run(["perf", "report", "--stdio", "--quiet", "--percent-limit", "0.03",
                                "--sort", sort_key], cwd=self.output_directory, stdout=output)

    def wait_for_shared_value(self, name: str, timeout_seconds: float) -> Any:
        def read_value() -> Any:
            if not (value := self.store.read_value(name)):
                if failure := self.store.read_value("failure"):
                    sys.exit(failure)
            return value

        return wait_for_value(read_value, f"the analyst host's value {name!r}", timeout_seconds)

    def make_plan(self) -> dict[str, Any] | None:
        """Returns None until the cluster is ready."""
        status = json.loads(self.any_node.fetch_body("/v1/status") or "{}")
        if not status.get("healthy") or not self.any_node.fetch_body("/v1/ready"):
            return None
        return {"seed": random.getrandbits(32), "feed_count": len(status["feeds"]),
                "start_time": self.options.start_time or time.time() + START_DELAY_SECONDS}

    def agree_on_plan(self, name: str) -> Any:
        if self.is_analyst_host:
            self.store.write_value(
                name, wait_for_value(self.make_plan, "a healthy cluster", STARTUP_TIMEOUT_SECONDS))
        return self.wait_for_shared_value(name, 2 * STARTUP_TIMEOUT_SECONDS)

    def format_plan_options(self, plan: dict[str, Any]) -> list[object]:
        start_time = datetime.datetime.fromtimestamp(plan["start_time"], datetime.timezone.utc)
        return ["--token-dir", self.site / "tokens", "--feed-count", plan["feed_count"],
                "--seed", plan["seed"], "--start-time", start_time.isoformat()]

    def run_load(self, plan: dict[str, Any], traffic_options: list[str],
                 fault_options: list[str]) -> None:
        """Runs this host's collectors and analysts, if it has any."""
        common_options = ["--cluster", self.site / "collector/cluster.json",
                          *self.format_plan_options(plan), *traffic_options]
        hosts = self.options.collector_hosts
        feeds = [feed for feed in range(plan["feed_count"])
                 if hosts[feed % len(hosts)] == self.host]
        commands: dict[str, list[object]] = {}
        if feeds:
            commands[f"collectors-{self.host}"] = [
                "simulate", "--scenario", self.scenario, "--feeds", ",".join(map(str, feeds))]
        if self.is_analyst_host:
            commands["analysts"] = ["bench", self.scenario, "--external-collectors", *fault_options,
                                    "--node-config", self.site / "node-0/node.toml"]
        records = {name: self.output_directory / f"{name}.record" for name in commands}
        for record in records.values():
            record.unlink(missing_ok=True)
        processes = {name: self.start_process(name, "trafmat", *command, *common_options,
                                              "--record", records[name])
                     for name, command in commands.items()}
        for name, process in processes.items():
            if process.wait() != 0 and not records[name].exists():
                raise RuntimeError((self.output_directory / f"{name}.log").read_text()[-1000:])

    def run_warm_up(self) -> int:
        """Opens the cluster's connections. Returns the seed, which later traffic must continue."""
        plan = self.agree_on_plan("warm-up-plan")
        parser = argparse.ArgumentParser()
        parser.add_argument("--duration")
        self.run_load(plan, [*parser.parse_known_args(self.options.traffic_options)[1],
                             "--duration", self.options.warm_up], [])
        return int(plan["seed"])

    def measure_scenario(self) -> None:
        """Leaves this host's records in its output directory, and stops its nodes."""
        continuation = {"seed": self.run_warm_up()} if self.options.warm_up else {}
        plan = self.agree_on_plan("plan") | continuation
        if self.store.read_value("load-finished"):
            sys.exit("the data directories hold an earlier run; remove them on every host")
        events: dict[Callable[[], None], float | None] = {
            self.start_nodes: self.options.join_time,
            self.record_profile: self.options.profile_time}
        for action, seconds in events.items():
            if seconds is not None:
                timer = threading.Timer(plan["start_time"] + seconds - time.time(), action)
                timer.daemon = True
                timer.start()
        if self.node_pids:
            self.start_fault_injector(plan)
        sampler = HostSampler(plan["start_time"], [*self.local_nodes.values()], self.list_node_pids)
        self.run_load(plan, self.options.traffic_options, self.fault_options)
        self.store.write_value(f"idle/{self.host}", True)
        if self.is_analyst_host:
            self.store.wait_for_hosts("idle", self.options.collector_hosts,
                                      COLLECTOR_TIMEOUT_SECONDS)
            self.store.write_value("load-finished", True)
        while not self.store.read_value("load-finished"):
            if failure := self.store.read_value("failure"):
                sys.exit(failure)
            time.sleep(1)
        (self.output_directory / f"host-{self.host}.json").write_text(json.dumps(
            {"host": self.host, "start_time": plan["start_time"], **sampler.finish_record()}))
        if self.options.profile_time is not None:
            self.write_profile()
        self.store.upload_files(f"results/{self.host}", [
            path for path in self.output_directory.iterdir() if not self.is_analyst_host
            and path.suffix in (".record", ".json", ".log", ".txt")])
        time.sleep(1.5)  # Until the other hosts have sampled a complete cluster for the last time.
        self.node_cleanup.close()

    def run_report_command(self, *arguments: object) -> int:
        return self.start_process(
            "report", "trafmat", "bench-report", "--key-file", self.site / "collector/key",
            "--max-checked-level", self.options.max_checked_level, *arguments,
            *self.output_directory.glob("*.record")).wait()

    def download_from_hosts(self, stage: str, hosts: list[str], timeout: float) -> list[str]:
        """Returns the hosts whose files arrived in time."""
        responsive_hosts = self.store.wait_for_hosts(stage, hosts, timeout)
        for host in responsive_hosts:
            self.store.download_files(f"{stage}/{host}", self.output_directory)
        return responsive_hosts

    def check_share(self) -> None:
        """Checks this host's share of the answers against the oracle."""
        hosts = self.wait_for_shared_value("oracle-plan", ORACLE_TIMEOUT_SECONDS)["hosts"]
        if self.host in hosts:
            self.store.download_files("records", self.output_directory)
            path = self.output_directory / f"checks-{self.host}.record"
            self.run_report_command("--check-share", hosts.index(self.host), len(hosts),
                                    "--record", path)
            self.store.upload_files(f"checks/{self.host}", [path] if path.exists() else [])

    def report_results(self) -> int:
        """Checks here the answers that no other host did. Returns 0 for a valid run."""
        all_hosts = list(dict.fromkeys(self.node_hosts + self.options.collector_hosts))
        hosts = self.download_from_hosts("results", all_hosts, UPLOAD_TIMEOUT_SECONDS)
        oracle_hosts = [host for host in hosts if host in self.node_hosts and host != self.host]
        self.store.upload_files("records", self.output_directory.glob("*.record"))
        self.store.write_value("oracle-plan", {"hosts": oracle_hosts})
        self.download_from_hosts("checks", oracle_hosts, ORACLE_TIMEOUT_SECONDS)
        self.store.write_value("finished", True)
        report_path = self.output_directory / "report.json"
        exit_code = self.run_report_command("--json", report_path)
        if not report_path.exists():
            sys.exit((self.output_directory / "report.log").read_text())
        summary = format_diagnosis(self.output_directory)
        (self.output_directory / "summary.txt").write_text(summary)
        print(summary, end="")
        return exit_code

    def run_scenario(self) -> int:
        self.output_directory.mkdir(parents=True)
        self.start_etcd_members()
        if self.options.join_time is None:
            self.start_nodes()
        try:
            self.measure_scenario()
            if self.is_analyst_host:
                return self.report_results()
        except (RuntimeError, TimeoutError) as error:
            self.store.write_value("failure", f"{self.host}: {error}")
            sys.exit(str(error))
        if self.local_nodes:
            self.check_share()
        if self.etcd_pids:
            self.wait_for_shared_value("finished", 2 * ORACLE_TIMEOUT_SECONDS)
            time.sleep(1)  # Until the other members' hosts have read that value.
        return 0


if __name__ == "__main__":
    with contextlib.ExitStack() as exit_stack:
        sys.exit(HostRun(parse_arguments(), exit_stack).run_scenario())
