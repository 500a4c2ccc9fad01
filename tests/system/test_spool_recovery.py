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
