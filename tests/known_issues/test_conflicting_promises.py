"""Promises that conflict with other documented behaviour."""

import gzip
import os
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from harness.cluster import Cluster
from harness.collection import open_collector, wait_for_seen_packets, write_input
from harness.processes import BINARY, is_sanitizer_build, wait_until
from harness.reference import make_headers
from known_issues.expected_failures import check_promise, expect_slow_failure
from promises.machine import Machine, build_shim
from system.test_repeated_inputs import make_hdr_records


@expect_slow_failure("a compressed member is sent only after its checksum is verified")
def test_headers_of_an_unfinished_member_are_sent(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(node_count=1, feed_count=1)
    with open_collector(cluster, "--input-format=hdr", "-") as collector:
        write_input(collector, gzip.compress(make_hdr_records(0, 100_000)))
        wait_for_seen_packets(cluster, 100_000)
        write_input(collector, gzip.compress(make_hdr_records(100_000, 200_000))[:-8])
        time.sleep(3)

        seen_count = cluster.api.get_status()["feeds"][0]["seen_packets"]
    check_promise(seen_count == 200_000, seen_count)


@pytest.mark.skipif(is_sanitizer_build(), reason="a sanitizer's runtime must be the first library")
@expect_slow_failure("a node stores nothing after a failed fsync until it is restarted")
def test_cluster_becomes_healthy_after_a_transient_fsync_error(
        start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(feed_count=1)
    node = cluster.nodes[2]
    machine = Machine(node["data_directory"], tmp_path / "shim", build_shim(tmp_path))
    cluster.kill_node(2)
    cluster.restarted_nodes[2] = subprocess.Popen(
        [BINARY, "node", "--config", node["config_path"]], env=os.environ | machine.environment)
    wait_until(lambda: cluster.api.get_status()["healthy"])
    machine.control.sync_fails = 1
    cluster.api.send_headers(0, make_headers(0, 1000))
    wait_until(lambda: "Input/output error" in str(cluster.api.get_status()["nodes"][2]["problem"]))
    machine.control.sync_fails = 0
    time.sleep(30)

    status = cluster.api.get_status()
    check_promise(status["healthy"], status["nodes"][2]["problem"])
