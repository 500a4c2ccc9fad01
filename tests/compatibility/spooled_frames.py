"""Writes VERSION-spools.tar.xz: a data directory, and the spools that this version left for it.

Run it once per release:
PYTHONPATH=tests:python/src /usr/bin/python3 tests/compatibility/spooled_frames.py
"""

import contextlib
import os
import signal
import struct
import subprocess
import tarfile
import tempfile
import time
from pathlib import Path

from compatibility.collected_inputs import get_feed_status
from compatibility.write_fixture import FIXTURE_DIRECTORY, select_member
from harness import processes
from harness.cluster import Cluster
from harness.collection import write_input
from harness.processes import TIMEOUT_SECONDS, read_version, suspend_process, wait_until
from harness.reference import make_headers
from harness.sflow import SflowAgent, find_free_udp_port
from harness.streams import (
    HDR_PIPE, PCAP_HEADER, crash_before_session, crash_during_session, make_capture,
    make_hdr_content)


class Scenario:
    def __init__(self, cluster, feed, directory):
        self.cluster, self.feed, self.directory = cluster, feed, directory
        self.spool_directory = directory / "spool"

    @contextlib.contextmanager
    def open_collector(self, *arguments, first_message=b"collecting"):
        with subprocess.Popen(
                [processes.BINARY, "collect", "--cluster", self.cluster.cluster_file, "--feed",
                 str(self.feed), "--spool-dir", self.spool_directory, *arguments],
                stdin=subprocess.PIPE, stderr=subprocess.PIPE) as collector:
            try:
                assert any(line.startswith(first_message) for line in collector.stderr)
                yield collector
            finally:
                collector.kill()

    def spool_part(self, collector, part):
        """Returns the path of the new frame."""
        earlier_paths = set(self.spool_directory.glob("*.group"))
        write_input(collector, part)
        return wait_until(lambda: set(self.spool_directory.glob("*.group")) - earlier_paths).pop()

    def crash_pipe(self, parts, *options):
        """The feed gets two parts. The spool has the second one too, and all later ones."""
        with self.open_collector(*options) as collector:
            write_input(collector, parts[0])
            wait_until(lambda: get_feed_status(self.cluster, self.feed).get("valid_packets"))
            node_pid = (self.cluster.restarted_nodes[0].pid if self.cluster.restarted_nodes
                        else self.cluster.nodes[0]["pid"])
            wait_until(lambda: not list(self.spool_directory.glob("*.group")))
            suspend_process(node_pid)
            path = self.spool_part(collector, parts[1])
            content = path.read_bytes()
            os.kill(node_pid, signal.SIGCONT)
            wait_until(lambda: not path.exists())
            self.cluster.kill_node(0)
            for part in parts[2:]:
                self.spool_part(collector, part)
        path.write_bytes(content)
        self.cluster.restart_node(0)


def crash_hdr_pipe(scenario):
    scenario.crash_pipe([struct.pack("<IIB", part, 1, 0) * 100 for part in range(4)], *HDR_PIPE)


def stop_socket_before_session(scenario):
    port = find_free_udp_port()
    scenario.cluster.kill_node(0)
    with scenario.open_collector(f"udp://:{port}", first_message=b"retrying") as collector:
        SflowAgent(1).send_headers(port, make_headers(1, 400, invalid_share=0))
        wait_until(lambda: list(scenario.spool_directory.glob("*.group")))
        collector.terminate()
        collector.wait(TIMEOUT_SECONDS)
    scenario.cluster.restart_node(0)


def restart_socket_during_outage(scenario):
    """The feed gets 100 samples of the first run. The spool has 150 of each of the two runs."""
    port, agent = find_free_udp_port(), SflowAgent(1)
    for run, first_message in enumerate([b"collecting", b"retrying"]):
        with scenario.open_collector(f"udp://:{port}", first_message=first_message) as collector:
            if run == 0:
                agent.send_headers(port, make_headers(2, 100, invalid_share=0))
                wait_until(lambda: get_feed_status(
                    scenario.cluster, scenario.feed).get("valid_packets"))
                scenario.cluster.kill_node(0)
            agent.send_headers(port, make_headers(run, 150, invalid_share=0))
            collector.terminate()
            collector.wait(TIMEOUT_SECONDS)
    scenario.cluster.restart_node(0)


def crash_running_capture(scenario):
    first_second = int(time.time()) - 5
    parts = [make_capture(first_second + part, 100)[len(PCAP_HEADER) * (part != 0):]
             for part in range(4)]
    (scenario.directory / "saved.pcap").write_bytes(b"".join(parts))
    scenario.crash_pipe(parts, "-")


def collect_copy_without_spool(scenario):
    crash_running_capture(scenario)
    processes.run_trafmat("collect", "--cluster", scenario.cluster.cluster_file, "--feed",
                          scenario.feed, scenario.directory / "saved.pcap")


def spool_records_before_session(scenario):
    crash_before_session(scenario.cluster, scenario.spool_directory,
                         [make_hdr_content(200) for _ in range(2)], HDR_PIPE[0],
                         feed=str(scenario.feed))


def spool_frames_during_session(scenario):
    crash_during_session(scenario.cluster, scenario.spool_directory, make_hdr_content(200),
                         [make_hdr_content(100) for _ in range(2)], HDR_PIPE[0],
                         feed=str(scenario.feed))


# The first release that can run each scenario. Its index is its feed, so only append to it.
SCENARIOS = {crash_hdr_pipe: "0.2.0", stop_socket_before_session: "0.2.0",
             crash_running_capture: "0.2.0", collect_copy_without_spool: "0.3.0",
             restart_socket_during_outage: "0.2.0", spool_records_before_session: "0.4.0",
             spool_frames_during_session: "0.4.0"}


def supports_scenario(version, scenario):
    """The scenarios from before 0.4.0 wait for files that its spools no longer have."""
    release, first_release = (tuple(map(int, text.split(".")))
                              for text in (version, SCENARIOS[scenario]))
    return release >= first_release and (release < (0, 4, 0) or first_release >= (0, 4, 0))


def run_scenarios(directory, scenarios):
    """Leaves `cluster` and `inputs` in the directory. Uses the binary of harness.processes."""
    cluster = Cluster(directory / "cluster")
    cluster.start("--nodes", 1, "--feeds", len(SCENARIOS))
    try:
        for scenario in scenarios:
            input_directory = directory / "inputs" / scenario.__name__
            input_directory.mkdir(parents=True)
            scenario(Scenario(cluster, list(SCENARIOS).index(scenario), input_directory))
    finally:
        cluster.stop()


def write_archive(directory):
    version = read_version()
    run_scenarios(directory, [name for name in SCENARIOS if supports_scenario(version, name)])
    with tarfile.open(FIXTURE_DIRECTORY / f"{version}-spools.tar.xz", "x:xz") as archive:
        for name in ["cluster", "inputs"]:
            archive.add(directory / name, name, filter=select_member)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_archive(Path(temporary_directory))
