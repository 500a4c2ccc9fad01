"""A corrupt copy on a nearly full disk, with only one other copy."""

import os
import subprocess
import time

import pytest
from harness.processes import BINARY, TIMEOUT_SECONDS, wait_until
from harness.reference import make_headers
from harness.segment_files import FEED_LOG, crash_nodes, invert_byte, list_segments
from known_issues.expected_failures import RUNS_SLOW_TESTS

UNSHARE_COMMAND = ["unshare", "--map-root-user", "--mount"]


def restart_on_small_disk(cluster, node, free_bytes):
    """Restarts `node` with its files on a tmpfs in a private mount namespace."""
    script = """
        cd "$1"
        mount -t tmpfs tmpfs "$1"
        cp -r . "$1"
        used_bytes=$(df --block-size=1 --output=used "$1" | tail -n 1)
        mount --options-mode ignore -o "remount,size=$((used_bytes + $2))" "$1"
        exec "$3" node --config "$4"
    """
    with open(cluster.directory / "logs" / f"node-{node['id']}.log", "ab") as log:
        cluster.restarted_nodes[node["id"]] = subprocess.Popen(
            [*UNSHARE_COMMAND, "sh", "-ec", script, "sh", node["data_directory"], str(free_bytes),
             os.path.abspath(BINARY), node["config_path"]], stdout=log, stderr=log)


def find_largest_segment(node):
    return max(list_segments(node, FEED_LOG), key=lambda path: path.stat().st_size)


def get_file_size(path):
    try:
        return path.stat().st_size
    except FileNotFoundError:
        return 0


def test_corrupt_open_copy_on_a_full_disk_allows_a_takeover(start_cluster):
    if subprocess.run([*UNSHARE_COMMAND, "mount", "-t", "tmpfs", "tmpfs", "/tmp"]).returncode != 0:
        pytest.skip("needs user and mount namespaces")
    cluster = start_cluster(node_count=2)
    cluster.api.send_headers(0, make_headers(0, 2**21, invalid_share=0))
    crash_nodes(cluster)
    path = find_largest_segment(cluster.nodes[1])
    record_bytes = len(path.read_bytes().rstrip(b"\0"))
    invert_byte(path, record_bytes // 8)
    cluster.restart_node(0)
    restart_on_small_disk(cluster, cluster.nodes[1], free_bytes=record_bytes * 3 // 4)

    assert wait_until(lambda: cluster.api.get_status()["feeds"][0].get("next_sequence")) == 2**21


def interrupt_repair(start_cluster):
    """Returns the stopped cluster, the path of a partly restored copy, and its complete size."""
    cluster = start_cluster("--set", "segment_size=8MiB", node_count=2)
    cluster.api.send_headers(0, make_headers(0, 2**23, invalid_share=0))
    cluster.stop()
    path = find_largest_segment(cluster.nodes[1])
    file_bytes = get_file_size(path)
    invert_byte(path, file_bytes // 8)
    cluster.start("--set", f"disk_quota={2 * file_bytes}", "--set", "repair_rate=1MiB")
    wait_until(lambda: 0 < get_file_size(path) < file_bytes * 3 // 4)
    cluster.stop()
    return cluster, path, file_bytes


@pytest.mark.parametrize("timeout_seconds", [TIMEOUT_SECONDS, pytest.param(
    15, marks=pytest.mark.skipif(not RUNS_SLOW_TESTS, reason="needs TRAFMAT_SLOW_TESTS=1"))])
def test_interrupted_repair_restores_a_deleted_copy_on_a_full_disk(start_cluster, timeout_seconds):
    cluster, path, file_bytes = interrupt_repair(start_cluster)

    cluster.start("--set", "disk_quota=1KiB", "--set", "repair_rate=64MiB")
    start_time = time.monotonic()

    wait_until(lambda: get_file_size(path) >= file_bytes)
    assert time.monotonic() - start_time <= timeout_seconds
