"""Collectors that outlast an outage on a slow link, or after a node's clock was corrected."""

import ctypes
import os
import subprocess
import time
from pathlib import Path

import numpy as np
import pytest
from harness.collection import open_collector, run_collect
from harness.processes import TIMEOUT_SECONDS
from harness.reference import HEADER
from known_issues.expected_failures import check_promise, expect_failure, expect_slow_failure
from known_issues.test_collector_restarts import HDR_PIPE, write_input
from promises.machine import Machine, build_shim

CLONE_NEWNET = 0x40000000
PACKETS_PER_SECOND = 30_000  # About 2 Mbit/s of frames.


def run_command(command):
    subprocess.run(command.split(), check=True)


@pytest.fixture
def network_namespace():
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as original:
        if libc.unshare(CLONE_NEWNET) != 0:
            pytest.skip("needs root")
        try:
            run_command("ip link set lo up mtu 1500")
            yield
        finally:
            assert libc.setns(original.fileno(), CLONE_NEWNET) == 0


@expect_slow_failure("frames expire in flight, and are sent again behind their expired copies")
def test_backlog_of_an_outage_drains_on_a_slow_link(network_namespace, start_cluster):
    cluster = start_cluster(node_count=1)
    port = cluster.nodes[0]["rpc_address"].rpartition(":")[2]
    run_command("tc qdisc add dev lo root handle 1: htb")
    run_command("tc class add dev lo parent 1: classid 1:1 htb rate 4mbit")
    run_command(f"tc filter add dev lo parent 1: u32 match ip dport {port} 0xffff flowid 1:1")
    generator = np.random.default_rng(1)
    headers = np.zeros(PACKETS_PER_SECOND // 10, HEADER)

    with open_collector(cluster, *HDR_PIPE) as collector:
        os.set_blocking(collector.stderr.fileno(), False)

        def write_headers(seconds):
            start_time = time.monotonic()
            for index in range(1, 10 * seconds + 1):
                headers["source"], headers["destination"] = generator.integers(
                    0, 2**32, (2, len(headers)))
                write_input(collector, headers.tobytes())
                collector.stderr.read()
                time.sleep(max(0, start_time + index / 10 - time.monotonic()))

        cluster.kill_node(0)
        write_headers(60)
        cluster.restart_node(0)
        write_headers(120)
        sequence = cluster.api.get_status()["feeds"][0]["next_sequence"]

    backlog_seconds = 180 - sequence // PACKETS_PER_SECOND
    check_promise(backlog_seconds <= 10, f"the backlog is {backlog_seconds} s")


@expect_failure("a leader dates sessions by its clock at the takeover", strict=False)
def test_exited_collector_does_not_fence_after_a_clock_correction(
        start_cluster, tmp_path, monkeypatch):
    # No data file is on /proc, so the shim changes only the clock.
    machine = Machine(Path("/proc"), tmp_path / "shim", build_shim(tmp_path))
    machine.control.clock_offset_seconds = 60
    with monkeypatch.context() as patch:
        for name, value in machine.environment.items():
            patch.setenv(name, str(value))
        cluster = start_cluster(node_count=1)
    content = "\1\1\1\1\2\2\2\2\0"
    run_collect(cluster, *HDR_PIPE, input=content)  # Waits for the takeover.
    machine.control.clock_offset_seconds = 0
    run_collect(cluster, *HDR_PIPE, input=content)
    cluster.kill_node(0)

    with open_collector(cluster, *HDR_PIPE, first_message=b"retrying") as successor:
        time.sleep(3)
        cluster.restart_node(0)
        _, messages = successor.communicate(content.encode(), timeout=TIMEOUT_SECONDS)

    check_promise(successor.returncode == 0, messages)
