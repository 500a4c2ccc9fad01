"""A node that gets SIGTERM or SIGINT stores the commit ends of its logs in etcd."""

import json
import os
import select
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from harness.api import Api
from harness.cluster import Cluster
from harness.processes import BINARY, TIMEOUT_SECONDS, wait_until
from harness.reference import make_headers
from harness.segment_files import read_feed_segments, restart_until_settled

HEADERS = make_headers(0, 2**18, invalid_share=0)
FIRST_COUNT = 2**17


def terminate_process(pid: int) -> None:
    with open(os.pidfd_open(pid), "rb") as process:
        os.kill(pid, signal.SIGTERM)
        assert select.select([process], [], [], TIMEOUT_SECONDS)[0]


def test_snapshots_from_just_before_a_stop_are_detected(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(node_count=1)
    cluster.api.send_headers(0, HEADERS, end=FIRST_COUNT)
    snapshot = read_feed_segments(cluster)
    cluster.api.send_headers(0, HEADERS, begin=FIRST_COUNT)
    terminate_process(cluster.nodes[0]["pid"])
    for path, content in snapshot.items():
        path.write_bytes(content)

    status = restart_until_settled(cluster)
    assert status.get("next_sequence", len(HEADERS)) == len(HEADERS), status


def test_starting_node_refuses_connections_instead_of_requests(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(node_count=3)
    cluster.kill_node(0)
    cluster.restart_node(0)
    api = Api([cluster.nodes[0]["http_address"]])
    deadline = time.monotonic() + TIMEOUT_SECONDS
    response = None
    while response is None:  # wait_until would sleep through most of the start.
        assert time.monotonic() < deadline
        with suppress(ConnectionError):
            response = api.request_once("GET", "/v1/node")
    log = (cluster.directory / "logs" / "node-0.log").read_text()
    assert response.status == 200 or "waiting for etcd" in log, response.body


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_etcd_is_outside_the_process_group_of_up_but_exits_with_it(
        tmp_path: Path, signal_number: int) -> None:
    cluster_file = tmp_path / "cluster.json"
    command = [BINARY, "up", "--data-dir", str(tmp_path), "--base-port", "0", "--nodes", "1"]
    with subprocess.Popen(command, start_new_session=True) as supervisor, ExitStack() as cleanup:
        cleanup.callback(shutil.rmtree, tmp_path, ignore_errors=True)
        cleanup.callback(supervisor.kill)
        wait_until(lambda: cluster_file.exists() or supervisor.poll() is not None)
        description = json.loads(cluster_file.read_text())
        children = [cleanup.enter_context(open(os.pidfd_open(entry["pid"]), "rb"))
                    for entry in description["nodes"] + description["etcd"]]
        assert os.getpgid(description["etcd"][0]["pid"]) != supervisor.pid

        os.killpg(supervisor.pid, signal_number)

        for child in children:
            assert select.select([child], [], [], TIMEOUT_SECONDS)[0]
