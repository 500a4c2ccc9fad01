"""Frames and undecoded records in a spool: at an error exit, damaged, or restored from a copy."""

import array
import fcntl
import os
import shutil
import subprocess
import termios
import time

import pytest
from harness.collection import open_collector, run_collect, wait_for_seen_packets
from harness.processes import BINARY, TIMEOUT_SECONDS, wait_until
from harness.reference import make_headers
from harness.sflow import SflowAgent, find_free_udp_port
from harness.streams import (
    HDR_PIPE, collect_pipe, crash_before_session, crash_during_session, deliver_spool,
    list_spool_files, make_hdr_content, wait_for_totals)
from system.collector_streams.test_collector_handovers import cluster  # noqa: F401

HDR_OPTION = HDR_PIPE[0]
HEADER = b"\1\1\1\1\2\2\2\2\0"


@pytest.fixture(params=["*.records", "*.group"])
def file_pattern(request):
    return request.param


def spool_headers(cluster, spool_directory, file_pattern, part_count=1):  # noqa: F811
    """Leaves files of 100 headers each, and returns the number of headers that were sent."""
    parts = [make_hdr_content(100) for _ in range(part_count)]
    if file_pattern == "*.records":
        crash_before_session(cluster, spool_directory, parts, HDR_OPTION)
        return 0
    crash_during_session(cluster, spool_directory, make_hdr_content(10), parts, HDR_OPTION)
    return 10


def collect_headers(cluster, spool_directory, header_count):  # noqa: F811
    return collect_pipe(
        cluster, make_hdr_content(header_count), "--spool-dir", spool_directory, HDR_OPTION)


def test_cloned_spool_is_delivered_after_four_runs_of_the_original(
        cluster, tmp_path, file_pattern):  # noqa: F811
    original, clone = tmp_path / "original", tmp_path / "clone"
    collect_headers(cluster, original, 10)
    shutil.copytree(original, clone)
    valid_count = 150 + spool_headers(cluster, clone, file_pattern)
    for _ in range(4):
        collect_headers(cluster, original, 10)

    assert deliver_spool(cluster, clone)["recovered_packets"] == 100
    assert wait_for_totals(cluster, valid_count) == [valid_count, 0, 1]


def test_spool_is_delivered_once_after_retention(start_cluster, tmp_path, file_pattern):
    cluster = start_cluster(  # noqa: F811
        "--set", "retention_age=1s", "--set", "segment_size=8MiB", node_count=1)
    for name in ("undelivered", "delivered"):
        spool_headers(cluster, tmp_path / name, file_pattern)
    shutil.copytree(tmp_path / "delivered", tmp_path / "copy")
    assert deliver_spool(cluster, tmp_path / "delivered")["recovered_packets"] == 100
    with subprocess.Popen([BINARY, "generate", f"--packets={3 << 27}"],
                          stdout=subprocess.PIPE) as generator:
        run_collect(cluster, *HDR_PIPE, stdin=generator.stdout)
    wait_until(lambda: cluster.api.get_status()["feeds"][0].get("retention_floor", 0) >= 2**28)

    assert deliver_spool(cluster, tmp_path / "copy")["recovered_packets"] == 0
    assert deliver_spool(cluster, tmp_path / "undelivered")["recovered_packets"] == 100


@pytest.mark.parametrize("damage", ["deleted", "emptied", "changed"])
def test_damaged_file_is_a_loss_and_the_others_are_delivered(
        cluster, tmp_path, file_pattern, damage):  # noqa: F811
    spool_directory = tmp_path / "spool"
    valid_count = 200 + spool_headers(cluster, spool_directory, file_pattern, part_count=3)
    path = sorted(spool_directory.glob(file_pattern))[-2]
    content = path.read_bytes()
    path.unlink()
    if damage != "deleted":
        path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]) if damage == "changed" else b"")
    if (damage, file_pattern) == ("changed", "*.group"):
        result = run_collect(cluster, "--spool-dir", spool_directory, *HDR_PIPE, input="",
                             check=False)
        assert result.returncode == 1 and "is damaged" in result.stderr

    for _ in range(2):
        deliver_spool(cluster, spool_directory)
        # The crash is the second loss.
        assert wait_for_totals(cluster, valid_count) == [valid_count, 0, 2]
    assert list_spool_files(spool_directory) == []


def test_crash_while_records_are_delivered_repeats_none(cluster, tmp_path):  # noqa: F811
    spool_directory = tmp_path / "spool"
    spool_headers(cluster, spool_directory, "*.records", part_count=3)
    shutil.copytree(spool_directory, tmp_path / "copy")
    sorted(spool_directory.glob("*.records"))[-1].unlink()
    assert deliver_spool(cluster, spool_directory)["recovered_packets"] == 200

    assert deliver_spool(cluster, tmp_path / "copy")["recovered_packets"] == 100

    assert wait_for_totals(cluster, 300) == [300, 0, 1]


def test_hdr_pipe_that_is_repeated_after_it_was_spooled_is_refused(cluster, tmp_path):  # noqa: F811
    options = ["--spool-dir", tmp_path / "spool", *HDR_PIPE]
    crash_before_session(cluster, tmp_path / "spool", [HEADER * 100], HDR_OPTION)

    result = run_collect(cluster, *options, input=HEADER.decode() * 100, check=False)

    assert result.returncode == 1 and "--overlap" in result.stderr
    assert wait_for_totals(cluster, 100)[0] == 100


def test_spool_of_another_feed_is_refused_and_kept(start_cluster, tmp_path, file_pattern):
    cluster = start_cluster(node_count=1, feed_count=2)  # noqa: F811
    spool_headers(cluster, tmp_path / "spool", file_pattern)

    result = run_collect(cluster, "--spool-dir", tmp_path / "spool", *HDR_PIPE, input="", feed=1,
                         check=False)

    assert "another feed or key" in result.stderr
    assert deliver_spool(cluster, tmp_path / "spool")["recovered_packets"] == 100


def test_consecutive_pipes_share_a_spool_directory(cluster, tmp_path):  # noqa: F811
    for index in range(30):
        (tmp_path / f"{index}.hdr").write_bytes(make_hdr_content(10))
    pipes = " ".join(f"<(cat {index}.hdr)" for index in range(30))

    result = subprocess.run(
        ["bash", "-c", f'exec "$@" {pipes}', "bash", os.path.abspath(BINARY),
         "collect", "--cluster", cluster.cluster_file, "--feed=0", "--input-format=hdr",
         "--spool-dir=spool"],
        cwd=tmp_path, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)

    assert result.returncode == 0, result.stderr
    wait_for_seen_packets(cluster, 300)


def test_spool_of_a_misspelled_feed_name_does_not_block_a_collector(
        cluster, tmp_path):  # noqa: F811
    spool_directory = tmp_path / "spool"
    crash_before_session(cluster, spool_directory, [HEADER * 100], HDR_OPTION, feed="misspelled")
    paths = list(spool_directory.glob("*.records"))

    for _ in range(5):
        report = collect_headers(cluster, spool_directory, 1)
        assert report["recovered_packets"] == 0 and '"misspelled" stay in' in report["messages"]

    assert all(path.exists() for path in paths)
    wait_for_seen_packets(cluster, 5)


def test_restored_spool_is_delivered_once_after_a_later_run(
        cluster, tmp_path, file_pattern):  # noqa: F811
    original = tmp_path / "original"
    valid_count = 110 + spool_headers(cluster, original, file_pattern)
    copies = [shutil.copytree(original, tmp_path / name) for name in ("first", "second")]
    for path in original.glob(file_pattern):
        path.unlink()
    collect_headers(cluster, original, 10)

    assert [deliver_spool(cluster, copy)["recovered_packets"] for copy in copies] == [100, 0]
    assert wait_for_totals(cluster, valid_count)[:2] == [valid_count, 0]


def test_restored_empty_spool_marks_no_new_sample_as_committed(cluster, tmp_path):  # noqa: F811
    spool_directory, port = tmp_path / "spool", find_free_udp_port()
    collect_headers(cluster, spool_directory, 10)
    copy = shutil.copytree(spool_directory, tmp_path / "copy")
    for _ in range(2):
        collect_headers(cluster, spool_directory, 10)
    cluster.kill_node(0)
    with open_collector(cluster, "--spool-dir", copy, f"udp://:{port}",
                        first_message=b"retrying") as collector:
        SflowAgent(1).send_headers(port, make_headers(1, 2000, invalid_share=0))
        collector.terminate()
        assert b"4 are in the spool" in collector.stderr.read()
    cluster.restart_node(0)

    assert collect_headers(cluster, copy, 10)["recovered_packets"] == 2000
    assert wait_for_totals(cluster, 2040) == [2040, 0, 0]


@pytest.mark.parametrize("has_session", [False, True])
def test_timeout_spools_every_header_that_was_read(cluster, tmp_path, has_session):  # noqa: F811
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

    report = deliver_spool(cluster, tmp_path / "spool")

    read_count = (written_bytes - unread_bytes[0]) // len(HEADER)
    assert report["recovered_packets"] == read_count
    assert wait_for_totals(cluster, read_count) == [read_count, 0, 1]
