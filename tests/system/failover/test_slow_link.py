"""Collectors and commands on slow links."""

import ctypes
import os
import subprocess
import time

import numpy as np
import pytest
from harness.collection import open_collector, write_input
from harness.processes import run_trafmat
from harness.reference import HEADER
from known_issues.expected_failures import RUNS_SLOW_TESTS
from system.collector_streams.test_spool_recovery import HDR_PIPE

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


@pytest.mark.skipif(not RUNS_SLOW_TESTS, reason="needs TRAFMAT_SLOW_TESTS=1")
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
    assert backlog_seconds <= 10, f"the backlog is {backlog_seconds} s"


@pytest.mark.skipif(not RUNS_SLOW_TESTS, reason="needs TRAFMAT_SLOW_TESTS=1")
def test_upload_continues_through_the_loss_recovery_of_a_long_queue(
        network_namespace, start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    port = cluster.api.addresses[0].rpartition(":")[2]
    (tmp_path / "labels.csv").write_text("".join(
        f"{10 + (index >> 16)}.{index >> 8 & 255}.{index & 255}.0/24,customer{index % 1000}\n"
        for index in range(180_000)))
    # At the ingress, as in a router, the sender's kernel cannot limit the queue.
    for command in ["ip link set lo gso_max_segs 1",
                    "ip route change local 127.0.0.1 dev lo table local proto kernel scope host "
                    "src 127.0.0.1 congctl cubic",
                    "ip link add name ifb9 up type ifb",
                    "tc qdisc add dev ifb9 root tbf rate 1mbit burst 16k latency 5s",
                    "tc qdisc add dev lo ingress",
                    f"tc filter add dev lo ingress protocol ip u32 match ip dport {port} 0xffff "
                    "action mirred egress redirect dev ifb9"]:
        run_command(command)

    run_trafmat("admin", "--cluster", cluster.cluster_file, "set-labels", "members",
                tmp_path / "labels.csv")

    assert cluster.api.get_json("/v1/labels")["label_tables"][0]["prefixes"] == 180_000
