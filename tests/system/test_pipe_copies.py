"""Saved copies of a pipe, and the run marker of its crashed collector."""

import json
import struct
import time

import pytest
from harness.collection import open_collector, run_collect, wait_for_seen_packets, write_input
from harness.processes import TIMEOUT_SECONDS, wait_until
from system.test_collector_faults import make_capture
from system.test_directory_listings import make_sflow_capture, make_udp_record
from system.test_piped_samples import (
    IPFIX_OPTIONS, TEMPLATE_SET, make_ipfix_capture, make_ipfix_message, wait_for_counts)
from system.test_rotated_files import FILE_HEADER, cluster, directory  # noqa: F401


def wait_for_run_marker(spool_directory):
    wait_until(lambda: any(file.stat().st_size for file in spool_directory.glob("*.running")))


def crash_during_outage(cluster, spool_directory, content, *options):  # noqa: F811
    """Leaves frames of `content` and a run marker in the spool."""
    cluster.kill_node(0)
    with open_collector(cluster, "--spool-dir", spool_directory, *options, "-",
                        first_message=b"retrying") as collector:
        write_input(collector, content)
        wait_until(lambda: list(spool_directory.glob("*.group")))
        wait_for_run_marker(spool_directory)
    cluster.restart_node(0)


def test_followed_copy_of_a_spooled_pipe_is_no_loss(cluster, directory, tmp_path):  # noqa: F811
    start_seconds = int(time.time()) + 3600
    options, path = ["--spool-dir", tmp_path / "spool"], directory / "0.pcap"
    path.write_bytes(make_capture(start_seconds, 100))
    with open_collector(cluster, *options, "-") as collector:
        write_input(collector, path.read_bytes())
        wait_for_seen_packets(cluster, 100)
        wait_for_run_marker(tmp_path / "spool")
    (directory / "1.pcap").write_bytes(make_capture(start_seconds + 2, 100))

    with open_collector(cluster, *options, "--follow", directory):
        assert wait_for_counts(cluster, 200) == [200, 0, 0]


def test_piped_copy_of_a_spooled_pipe_is_no_loss(cluster, tmp_path):  # noqa: F811
    start_seconds = int(time.time()) + 3600
    options, content = ["--spool-dir", tmp_path / "spool"], make_capture(start_seconds, 100)
    with open_collector(cluster, *options, "-") as collector:
        write_input(collector, content)
        wait_for_seen_packets(cluster, 100)
        wait_for_run_marker(tmp_path / "spool")

    for capture in (content, make_capture(start_seconds + 2, 100)):
        with open_collector(cluster, *options, "-") as collector:
            collector.communicate(capture, timeout=TIMEOUT_SECONDS)

    assert wait_for_counts(cluster, 200) == [200, 0, 0]


def test_copy_that_is_the_last_followed_file_is_no_loss(cluster, directory):  # noqa: F811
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

    assert wait_for_counts(cluster, 250) == [250, 0, 0]


@pytest.mark.parametrize("is_damaged", [True, False])
def test_incomplete_copy_of_a_pipe_that_is_only_spooled_is_a_loss(
        cluster, tmp_path, is_damaged):  # noqa: F811
    start_seconds = int(time.time()) + 3600
    spool_directory, path = tmp_path / "spool", tmp_path / "saved.pcap"
    options = ["--spool-dir", spool_directory]
    crash_during_outage(cluster, spool_directory, make_capture(start_seconds, 100))
    path.write_bytes(make_capture(start_seconds, 150) + b"\xff" * 100 * is_damaged)
    assert run_collect(cluster, path, check=False).returncode == int(is_damaged)

    with open_collector(cluster, *options, "-") as collector:
        collector.communicate(make_capture(start_seconds + 2, 100), timeout=TIMEOUT_SECONDS)

    assert wait_for_counts(cluster, 250) == [250, 0, int(is_damaged)]


def make_unfiltered_sflow_capture(sample_count, snap_length, offset_seconds=0):
    """50 TCP packets of 1,500 bytes, truncated to `snap_length`, follow each sample."""
    packet = struct.pack(">BxH5xB2xII", 0x45, 1500, 6, 1, 2).ljust(snap_length, b"\1")
    records = (make_sflow_capture([index + 1])[len(FILE_HEADER):] for index in range(sample_count))
    records = (struct.pack("<I", struct.unpack_from("<I", record)[0] + offset_seconds) + record[4:]
               for record in records)
    return FILE_HEADER + b"".join(
        record + (record[:8] + struct.pack("<II", snap_length, 1500) + packet) * 50
        for record in records)


def test_converted_copy_of_a_long_sample_pipe_is_accepted(cluster):  # noqa: F811
    with open_collector(cluster, "--input-format=sflow", "-") as collector:
        collector.communicate(make_unfiltered_sflow_capture(1000, 1500), timeout=TIMEOUT_SECONDS)
    assert collector.returncode == 0

    with open_collector(cluster, "--input-format=sflow", "-") as collector:
        _, messages = collector.communicate(
            make_unfiltered_sflow_capture(1010, 1450), timeout=TIMEOUT_SECONDS)

    assert collector.returncode == 0, messages
    assert wait_for_counts(cluster, 1010) == [1010, 0, 0]


def test_copy_of_a_pipe_without_a_spooled_frame_is_no_loss(cluster, tmp_path):  # noqa: F811
    start_seconds = int(time.time()) + 3600
    spool_directory, path = tmp_path / "spool", tmp_path / "saved.pcap"
    path.write_bytes(make_capture(start_seconds, 100))
    crash_during_outage(cluster, spool_directory, path.read_bytes())
    for group_path in spool_directory.glob("*.group"):
        group_path.unlink()  # As after a crash before the first write.
    run_collect(cluster, path)

    with open_collector(cluster, "--spool-dir", spool_directory, "-") as collector:
        collector.communicate(make_capture(start_seconds + 2, 100), timeout=TIMEOUT_SECONDS)

    assert wait_for_counts(cluster, 200) == [200, 0, 0]


@pytest.mark.parametrize("follows", [False, True])
def test_deferred_run_marker_delays_no_frame_and_is_one_loss(
        cluster, directory, tmp_path, follows):  # noqa: F811
    start_seconds = int(time.time()) + 3600
    options = ["--spool-dir", tmp_path / "spool"]
    crash_during_outage(cluster, tmp_path / "spool", make_capture(start_seconds, 100))

    cluster.kill_node(0)  # A follower prints nothing else before its first file.
    with open_collector(cluster, *options, *(["--follow", directory] if follows else ["-"]),
                        first_message=b"retrying") as run:
        cluster.restart_node(0)
        wait_for_counts(cluster, 100)
        (directory / "0.pcap").write_bytes(make_capture(start_seconds + 2, 100))
        write_input(run, make_capture(start_seconds + 2, 100))
        assert wait_for_counts(cluster, 200) == [200, 0, 1]
        run.terminate()
        run.wait(TIMEOUT_SECONDS)

    result = run_collect(cluster, *options, "--input-format=hdr", "-", input="")
    assert json.loads(result.stdout)["next_sequence"] == 201


def test_copy_of_a_long_sample_pipe_that_began_during_an_outage_is_accepted(cluster):  # noqa: F811
    offset_seconds = int(time.time()) + 3600 - 1_700_000_000
    cluster.kill_node(0)
    with open_collector(cluster, "--input-format=sflow", "-", first_message=b"retrying") as run:
        write_input(run, make_unfiltered_sflow_capture(1000, 1500, offset_seconds))
        cluster.restart_node(0)
        run.communicate(timeout=TIMEOUT_SECONDS)
    assert run.returncode == 0

    with open_collector(cluster, "--input-format=sflow", "-") as run:
        _, messages = run.communicate(
            make_unfiltered_sflow_capture(1010, 1500, offset_seconds), timeout=TIMEOUT_SECONDS)

    assert run.returncode == 0, messages
    assert wait_for_counts(cluster, 1010) == [1010, 0, 0]


def test_followed_copy_without_a_new_sample_is_no_loss(cluster, directory):  # noqa: F811
    first_index = (int(time.time()) + 3600 - 1_700_000_000) * 1000
    content = make_ipfix_capture(range(20), first_index) + make_udp_record(
        first_index + 20, make_ipfix_message(20, TEMPLATE_SET, 20))
    with open_collector(cluster, *IPFIX_OPTIONS, "-") as collector:
        write_input(collector, content)
        wait_for_seen_packets(cluster, 20)
    (directory / "0.pcap").write_bytes(content)
    # Only the report shows whether the follower had compared the copy before its stop.
    for delay_seconds in (0.5, 3, 30):
        with open_collector(cluster, *IPFIX_OPTIONS, "--format=json", "--follow", directory) as run:
            time.sleep(delay_seconds)
            run.terminate()
            if json.loads(run.communicate(timeout=TIMEOUT_SECONDS)[0])["resumed_packets"] == 20:
                break

    with open_collector(cluster, *IPFIX_OPTIONS, "-") as collector:
        collector.communicate(
            make_ipfix_capture(range(20, 40), first_index + 1), timeout=TIMEOUT_SECONDS)

    assert wait_for_counts(cluster, 40) == [40, 0, 0]
