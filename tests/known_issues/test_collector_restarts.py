"""Collectors of a pipe that crash."""

import json
import struct
import time

from harness.collection import open_collector, run_collect, wait_for_seen_packets, write_input
from harness.processes import TIMEOUT_SECONDS, wait_until
from known_issues.expected_failures import check_promise, expect_failure
from known_issues.test_input_recognition import wait_for_loss_count
from system.test_collector_faults import make_capture
from system.test_directory_listings import make_sflow_capture
from system.test_rotated_files import FILE_HEADER
from system.test_spool_recovery import HDR_PIPE, HEADER, spool_headers


@expect_failure("a .hdr pipe does not show whether its successor repeats the missing headers")
def test_crash_on_a_hdr_pipe_is_a_loss(cluster):
    with open_collector(cluster, *HDR_PIPE) as collector:
        write_input(collector, HEADER * 100)
        wait_for_seen_packets(cluster, 100)
        cluster.kill_node(0)
        write_input(collector, HEADER * 100)
    cluster.restart_node(0)

    with open_collector(cluster, *HDR_PIPE) as collector:
        collector.communicate(HEADER * 100, timeout=TIMEOUT_SECONDS)

    check_promise(wait_for_loss_count(cluster, 200) > 0, "no loss is stated")


@expect_failure("without a spool, only a committed frame records a running capture")
def test_crash_before_the_first_acknowledgement_is_a_loss(cluster):
    start_seconds = int(time.time()) + 3600  # Recent timestamps identify a running capture.
    cluster.kill_node(0)
    with open_collector(cluster, "-", first_message=b"retrying") as collector:
        write_input(collector, make_capture(start_seconds, 100))
    cluster.restart_node(0)

    with open_collector(cluster, "-") as collector:
        collector.communicate(make_capture(start_seconds + 2, 100), timeout=TIMEOUT_SECONDS)

    check_promise(wait_for_loss_count(cluster, 100) > 0, "no loss is stated")


@expect_failure("equal headers of a pipe can be different packets")
def test_pipe_that_is_repeated_after_it_was_spooled_counts_once(cluster, tmp_path):
    options = ["--spool-dir", tmp_path / "spool", *HDR_PIPE]
    content = HEADER.decode() * 100
    spool_headers(cluster, tmp_path / "spool", 100)

    report = json.loads(run_collect(cluster, *options, input=content).stdout)

    check_promise(report["next_sequence"] == 100, report)


@expect_failure("a follower delivers the spool's run marker before it lists the copy")
def test_followed_copy_of_a_spooled_pipe_is_no_loss(cluster, directory, tmp_path):
    start_seconds = int(time.time()) + 3600
    options, path = ["--spool-dir", tmp_path / "spool"], directory / "0.pcap"
    path.write_bytes(make_capture(start_seconds, 100))
    with open_collector(cluster, *options, "-") as collector:
        write_input(collector, path.read_bytes())
        wait_for_seen_packets(cluster, 100)
        wait_until(lambda: list((tmp_path / "spool").glob("*.running")))
    (directory / "1.pcap").write_bytes(make_capture(start_seconds + 2, 100))

    with open_collector(cluster, *options, "--follow", directory):
        check_promise(wait_for_loss_count(cluster, 200) == 0, "a loss is stated")


@expect_failure("a file reports its end only if the feed has a frame of the pipe")
def test_incomplete_copy_of_a_pipe_that_is_only_spooled_is_a_loss(cluster, tmp_path):
    start_seconds = int(time.time()) + 3600
    spool_directory, path = tmp_path / "spool", tmp_path / "saved.pcap"
    options = ["--spool-dir", spool_directory]
    cluster.kill_node(0)
    with open_collector(cluster, *options, "-", first_message=b"retrying") as collector:
        write_input(collector, make_capture(start_seconds, 100))
        wait_until(lambda: list(spool_directory.glob("*.group")))
        wait_until(lambda: any(file.stat().st_size for file in spool_directory.glob("*.running")))
    cluster.restart_node(0)
    path.write_bytes(make_capture(start_seconds, 150) + b"\xff" * 100)
    assert run_collect(cluster, path, check=False).returncode == 1

    with open_collector(cluster, *options, "-") as collector:
        collector.communicate(make_capture(start_seconds + 2, 100), timeout=TIMEOUT_SECONDS)

    check_promise(wait_for_loss_count(cluster, 250) > 0, "no loss is stated")


@expect_failure("the last file of a stopped follower may still grow, so it counts as incomplete")
def test_copy_that_is_the_last_followed_file_is_no_loss(cluster, directory):
    start_seconds = int(time.time()) + 3600
    with open_collector(cluster, "-") as collector:
        write_input(collector, make_capture(start_seconds, 100))
        wait_for_seen_packets(cluster, 100)
    (directory / "0.pcap").write_bytes(make_capture(start_seconds, 150))
    with open_collector(cluster, "--follow", directory) as collector:
        wait_for_seen_packets(cluster, 150)
        collector.terminate()
        assert collector.wait(TIMEOUT_SECONDS) == 0

    with open_collector(cluster, "-") as collector:
        collector.communicate(make_capture(start_seconds + 2, 100), timeout=TIMEOUT_SECONDS)

    check_promise(wait_for_loss_count(cluster, 250) == 0, "a loss is stated")


def make_unfiltered_sflow_capture(sample_count, snap_length):
    """50 TCP packets of 1,500 bytes, truncated to `snap_length`, follow each sample."""
    packet = struct.pack(">BxH5xB2xII", 0x45, 1500, 6, 1, 2).ljust(snap_length, b"\1")
    records = (make_sflow_capture([index + 1])[len(FILE_HEADER):] for index in range(sample_count))
    return FILE_HEADER + b"".join(
        record + (record[:8] + struct.pack("<II", snap_length, 1500) + packet) * 50
        for record in records)


@expect_failure("only the first 64 MiB of a pipe can be read again")
def test_converted_copy_of_a_long_sample_pipe_is_accepted(cluster):
    with open_collector(cluster, "--input-format=sflow", "-") as collector:
        collector.communicate(make_unfiltered_sflow_capture(1000, 1500), timeout=TIMEOUT_SECONDS)
    assert collector.returncode == 0

    with open_collector(cluster, "--input-format=sflow", "-") as collector:
        _, messages = collector.communicate(
            make_unfiltered_sflow_capture(1010, 1450), timeout=TIMEOUT_SECONDS)

    check_promise(collector.returncode == 0, messages)


@expect_failure("a pipe delivers the spool's run marker before it reads the copy")
def test_piped_copy_of_a_spooled_pipe_is_no_loss(cluster, tmp_path):
    start_seconds = int(time.time()) + 3600
    options, content = ["--spool-dir", tmp_path / "spool"], make_capture(start_seconds, 100)
    with open_collector(cluster, *options, "-") as collector:
        write_input(collector, content)
        wait_for_seen_packets(cluster, 100)
        wait_until(lambda: list((tmp_path / "spool").glob("*.running")))

    for capture in (content, make_capture(start_seconds + 2, 100)):
        with open_collector(cluster, *options, "-") as collector:
            collector.communicate(capture, timeout=TIMEOUT_SECONDS)

    check_promise(wait_for_loss_count(cluster, 200) == 0, "a loss is stated")
