"""A node exits when a sync fails, and its supervisor restarts it."""

import shutil
from pathlib import Path

import pytest
from harness.processes import TIMEOUT_SECONDS, is_sanitizer_build, wait_until
from harness.reference import check_answer, make_headers
from system.failover.test_status_faults import list_safe_nodes, restart_with_shim

pytestmark = pytest.mark.skipif(
    is_sanitizer_build(), reason="a sanitizer's runtime must be the first library")

WINDOW_SIZE = 2**17
HEADERS = make_headers(0, 6 * WINDOW_SIZE, invalid_share=0)
SEALED_COUNT = 4 * WINDOW_SIZE


def check_windows(cluster, header_count):
    for index in range(header_count // WINDOW_SIZE):
        answer = cluster.api.query(level=17, index=index, metrics="all")
        check_answer(answer, cluster.key, {0: HEADERS})


def wait_for_exit(cluster, node):
    """Returns what the node has logged since the previous call."""
    assert cluster.restarted_nodes[node].wait(TIMEOUT_SECONDS) == 1
    path = cluster.directory / "logs" / f"node-{node}.log"
    text = path.read_text()
    path.write_text("")
    return text


def fail_next_sync(cluster, machine, node):
    """Sends one batch, without retries, and expects the node's exit."""
    machine.control.sync_fails = 1
    target = f"/v1/feeds/0/batches?first_sequence={SEALED_COUNT}"
    connection = cluster.api.open_connection()
    connection.request("POST", target, HEADERS[SEALED_COUNT:][:100].tobytes())
    message = wait_for_exit(cluster, node)
    connection.close()
    assert "exiting after a disk failure" in message and "Input/output error" in message


def send_remaining_headers(cluster):
    cluster.api.send_headers(0, HEADERS, SEALED_COUNT, SEALED_COUNT + 100)
    cluster.api.send_headers(0, HEADERS, SEALED_COUNT + 100)


@pytest.mark.parametrize("node_count", [1, 2, 3])
def test_cluster_becomes_healthy_after_a_transient_fsync_error(
        start_cluster, tmp_path, monkeypatch, node_count):
    cluster = start_cluster(node_count=node_count)
    machine = restart_with_shim(cluster, 0, tmp_path, monkeypatch)
    cluster.api.send_headers(0, HEADERS, end=SEALED_COUNT)
    wait_until(lambda: cluster.api.get_status()["healthy"])

    fail_next_sync(cluster, machine, 0)
    cluster.restart_node(0)

    check_windows(cluster, SEALED_COUNT)
    send_remaining_headers(cluster)
    wait_until(lambda: cluster.api.get_status()["healthy"])
    check_windows(cluster, len(HEADERS))


@pytest.mark.parametrize("node_count", [3, 4])
def test_node_with_a_failed_disk_stays_down_and_its_copies_move(
        start_cluster, tmp_path, monkeypatch, node_count):
    cluster = start_cluster("--set", "repair_delay=2s", node_count=node_count)
    machines = []
    for node in range(node_count):
        (directory := tmp_path / f"machine-{node}").mkdir()
        machines.append(restart_with_shim(cluster, node, directory, monkeypatch))
        wait_until(lambda: cluster.api.get_status()["healthy"])
    cluster.api.send_headers(0, HEADERS, end=SEALED_COUNT)
    status = wait_until(lambda: (status := cluster.api.get_status())["healthy"] and status)
    node = status["feeds"][0]["replicas"][0]  # The leader, unless it has just moved.
    machine = machines[node]

    fail_next_sync(cluster, machine, node)
    with monkeypatch.context() as patch:
        for name, value in machine.environment.items():
            patch.setenv(name, str(value))
        for _ in range(3):
            cluster.restart_node(node)
            log = wait_for_exit(cluster, node)
            assert "Replace a disk" in log and "joined cluster" not in log

    send_remaining_headers(cluster)
    check_windows(cluster, len(HEADERS))
    if node_count == 3:
        wait_until(lambda: node in list_safe_nodes(cluster.api.get_status()))
        assert list_safe_nodes(cluster.api.get_status()) == [node]
    else:
        wait_until(lambda: (status := cluster.api.get_status())["unreported_logs"] == 0
                   and status["degraded_segments"] == 0)
    shutil.rmtree(Path(cluster.nodes[node]["data_directory"]))
    cluster.restart_node(node)
    wait_until(lambda: cluster.api.get_status()["healthy"])
    check_windows(cluster, len(HEADERS))
