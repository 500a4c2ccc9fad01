"""Packets that reach the spool at an error exit, or return to it from a copy."""

import array
import fcntl
import json
import os
import shutil
import subprocess
import termios
import time

import pytest
from harness.collection import open_collector, run_collect, wait_for_seen_packets
from harness.processes import BINARY, TIMEOUT_SECONDS, wait_until
from known_issues.test_input_recognition import expire_first_window

HDR_PIPE = ["--input-format=hdr", "-"]
HEADER = b"\1\1\1\1\2\2\2\2\0"


def spool_headers(cluster, spool_directory, header_count, feed="0"):
    cluster.kill_node(0)
    with open_collector(cluster, "--spool-dir", spool_directory, *HDR_PIPE, feed=feed,
                        first_message=b"retrying") as collector:
        collector.stdin.write(HEADER * header_count)
        collector.stdin.flush()
        wait_until(lambda: list(spool_directory.glob("*.group")))
    cluster.restart_node(0)


def collect_headers(cluster, spool_directory, header_count, *options):
    """Returns the number of recovered packets, and the messages."""
    result = run_collect(cluster, "--spool-dir", spool_directory, *options, *HDR_PIPE,
                         input=HEADER.decode() * header_count)
    return json.loads(result.stdout)["recovered_packets"], result.stderr


def test_cloned_spool_is_delivered_after_four_runs_of_the_original(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    original, clone = tmp_path / "original", tmp_path / "clone"
    collect_headers(cluster, original, 10)
    shutil.copytree(original, clone)
    spool_headers(cluster, clone, 100)
    for _ in range(4):
        collect_headers(cluster, original, 10)

    assert collect_headers(cluster, clone, 0)[0] == 100
    wait_for_seen_packets(cluster, 150)


def test_frames_whose_cursor_may_have_expired_are_sent_only_with_replay(start_cluster, tmp_path):
    cluster = start_cluster("--set", "retention_age=1s", "--set", "segment_size=8MiB", node_count=1)
    spool_headers(cluster, tmp_path / "old", 100)
    for _ in range(17):  # A checkpoint lists 16 inputs.
        collect_headers(cluster, tmp_path / "new", 1)
    expire_first_window(cluster)

    recovered_count, messages = collect_headers(cluster, tmp_path / "old", 1)

    assert recovered_count == 0 and "--replay sends them" in messages
    assert collect_headers(cluster, tmp_path / "old", 0, "--replay")[0] == 100
    spool_headers(cluster, tmp_path / "new", 50)
    assert collect_headers(cluster, tmp_path / "new", 0)[0] == 50


def test_consecutive_pipes_share_a_spool_directory(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    (tmp_path / "input.hdr").write_bytes(HEADER * 10)

    result = subprocess.run(
        ["bash", "-c", 'exec "$@"' + " <(cat input.hdr)" * 30, "bash", os.path.abspath(BINARY),
         "collect", "--cluster", cluster.cluster_file, "--feed=0", "--input-format=hdr",
         "--spool-dir=spool"],
        cwd=tmp_path, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)

    assert result.returncode == 0, result.stderr
    wait_for_seen_packets(cluster, 300)


def test_spool_of_a_misspelled_feed_name_does_not_block_a_collector(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    spool_directory = tmp_path / "spool"
    spool_headers(cluster, spool_directory, 100, feed="misspelled")
    paths = list(spool_directory.glob("*.group"))

    for _ in range(5):
        recovered_count, messages = collect_headers(cluster, spool_directory, 1)
        assert recovered_count == 0 and '"misspelled" stay in' in messages

    assert all(path.exists() for path in paths)
    wait_for_seen_packets(cluster, 5)


def test_restored_spool_is_delivered_after_a_later_run(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    original, copy = tmp_path / "original", tmp_path / "copy"
    spool_headers(cluster, original, 100)
    shutil.copytree(original, copy)
    for path in original.glob("*.group"):
        path.unlink()
    run_collect(cluster, "--spool-dir", original, *HDR_PIPE, input=HEADER.decode() * 10)

    result = run_collect(cluster, "--spool-dir", copy, *HDR_PIPE, input="")

    assert json.loads(result.stdout).get("recovered_packets") == 100
    wait_for_seen_packets(cluster, 110)


@pytest.mark.parametrize("has_session", [False, True])
def test_timeout_spools_every_header_that_was_read(start_cluster, tmp_path, has_session):
    cluster = start_cluster(node_count=1)
    options = ["--spool-dir", tmp_path / "spool", *HDR_PIPE]
    if not has_session:
        cluster.kill_node(0)
    read_descriptor, write_descriptor = os.pipe()
    os.set_blocking(write_descriptor, False)
    collector = subprocess.Popen(
        [BINARY, "collect", "--cluster", cluster.cluster_file, "--feed=0", "--timeout=3s",
         *options], stdin=read_descriptor, stderr=subprocess.PIPE)
    written_bytes = 0
    unread_bytes = array.array("i", [0])
    try:
        if has_session:
            assert any(line.startswith(b"collecting") for line in collector.stderr)
            cluster.kill_node(0)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while collector.poll() is None:
            assert time.monotonic() < deadline
            fcntl.ioctl(read_descriptor, termios.FIONREAD, unread_bytes)
            if unread_bytes[0] == 0:
                written_bytes += os.write(write_descriptor, HEADER * 100)
            time.sleep(0.01)
        fcntl.ioctl(read_descriptor, termios.FIONREAD, unread_bytes)
    finally:
        collector.kill()
        collector.communicate()
        os.close(read_descriptor)
        os.close(write_descriptor)
    assert collector.returncode == 1
    cluster.restart_node(0)

    result = run_collect(cluster, *options, input="")

    read_count = (written_bytes - unread_bytes[0]) // len(HEADER)
    assert json.loads(result.stdout)["recovered_packets"] == read_count
    wait_for_seen_packets(cluster, read_count)
