"""Saved copies of a pipe whose collector has crashed or was stopped."""

import gzip
import json
import struct
import time

import pytest
from compatibility.collected_inputs import make_ipfix_packet, make_sflow_packet, make_udp_packet
from harness.collection import open_collector, run_collect, wait_for_seen_packets, write_input
from harness.processes import TIMEOUT_SECONDS
from harness.streams import (  # noqa: F401
    PCAP_HEADER, collect_pipe, crash_before_session, crash_during_session, deliver_spool,
    list_spool_files, make_capture, make_records, start_seconds, wait_for_totals)
from system.collector_streams.test_collector_handovers import cluster  # noqa: F401
from system.collector_streams.test_stream_outages import (
    collect_pipe_during_outage, make_sample_capture)


@pytest.fixture
def directory(tmp_path):
    (tmp_path / "captures").mkdir()
    return tmp_path / "captures"


def crash_after_acknowledgement(cluster, content, seen_count, *options):  # noqa: F811
    with open_collector(cluster, *options, "-") as collector:
        write_input(collector, content)
        wait_for_seen_packets(cluster, seen_count)


def split_capture(start_seconds, part_count):  # noqa: F811
    """Returns a capture as one part of 100 packets for each second."""
    return [make_capture(start_seconds + index, 100)[len(PCAP_HEADER) * (index != 0):]
            for index in range(part_count)]


def test_followed_copy_of_a_spooled_pipe_is_no_loss(
        cluster, directory, tmp_path, start_seconds):  # noqa: F811
    options, path = ["--spool-dir", tmp_path / "spool"], directory / "0.pcap"
    path.write_bytes(make_capture(start_seconds, 100))
    crash_after_acknowledgement(cluster, path.read_bytes(), 100, *options)
    (directory / "1.pcap").write_bytes(make_capture(start_seconds + 2, 100))

    with open_collector(cluster, *options, "--follow", directory):
        assert wait_for_totals(cluster, 200) == [200, 0, 0]


def test_piped_copy_of_a_spooled_pipe_is_no_loss(cluster, tmp_path, start_seconds):  # noqa: F811
    options, content = ["--spool-dir", tmp_path / "spool"], make_capture(start_seconds, 100)
    crash_after_acknowledgement(cluster, content, 100, *options)

    for capture in (content, make_capture(start_seconds + 2, 100)):
        collect_pipe(cluster, capture, *options)

    assert wait_for_totals(cluster, 200) == [200, 0, 0]


def test_copy_that_is_the_last_followed_file_is_no_loss(
        cluster, directory, start_seconds):  # noqa: F811
    crash_after_acknowledgement(cluster, make_capture(start_seconds, 100), 100)
    (directory / "0.pcap").write_bytes(make_capture(start_seconds, 150))
    with open_collector(cluster, "--follow", directory) as collector:
        wait_for_seen_packets(cluster, 150)
        collector.terminate()
        assert collector.wait(TIMEOUT_SECONDS) == 0

    collect_pipe(cluster, make_capture(start_seconds + 2, 100))

    assert wait_for_totals(cluster, 250) == [250, 0, 0]


@pytest.mark.parametrize("has_session", [False, True])
@pytest.mark.parametrize("copy_has_spool", [False, True])
def test_complete_copy_and_spool_count_once_in_either_order(
        cluster, tmp_path, start_seconds, has_session, copy_has_spool):  # noqa: F811
    spool_directory, path = tmp_path / "spool", tmp_path / "saved.pcap.gz"
    parts = split_capture(start_seconds, 4)
    if has_session:
        crash_during_session(cluster, spool_directory, parts[0], parts[1:3])
    else:
        crash_before_session(cluster, spool_directory, parts[:3])
    path.write_bytes(gzip.compress(b"".join(parts)))

    run_collect(cluster, *["--spool-dir", spool_directory] * copy_has_spool, path)
    collect_pipe(cluster, make_capture(start_seconds + 10, 100), "--spool-dir", spool_directory)

    assert wait_for_totals(cluster, 500) == [500, 0, 0]
    assert list_spool_files(spool_directory) == []


@pytest.mark.parametrize("has_session, copied_count, valid_count, loss_count", [
    (False, 150, 300, 1), (True, 200, 300, 1), (True, 150, 250, 2)])
def test_spool_continues_a_shorter_copy(
        cluster, tmp_path, start_seconds, has_session, copied_count, valid_count,  # noqa: F811
        loss_count):
    """The crash is one loss. The frame in which the copy ends is another: it cannot be divided."""
    spool_directory, path = tmp_path / "spool", tmp_path / "saved.pcap"
    parts = split_capture(start_seconds, 3)
    if has_session:
        crash_during_session(cluster, spool_directory, parts[0], parts[1:])
    else:
        crash_before_session(cluster, spool_directory, parts)
    path.write_bytes(b"".join(parts)[:len(make_capture(start_seconds, copied_count))])
    run_collect(cluster, path)

    deliver_spool(cluster, spool_directory)

    assert wait_for_totals(cluster, valid_count) == [valid_count, 0, loss_count]


@pytest.mark.parametrize("is_damaged", [True, False])
def test_incomplete_copy_of_a_pipe_that_is_only_spooled_is_a_loss(
        cluster, tmp_path, start_seconds, is_damaged):  # noqa: F811
    spool_directory, path = tmp_path / "spool", tmp_path / "saved.pcap"
    crash_before_session(cluster, spool_directory, [make_capture(start_seconds, 100)])
    path.write_bytes(make_capture(start_seconds, 150) + b"\xff" * 100 * is_damaged)
    assert run_collect(cluster, path, check=False).returncode == int(is_damaged)

    collect_pipe(cluster, make_capture(start_seconds + 2, 100), "--spool-dir", spool_directory)

    assert wait_for_totals(cluster, 250) == [250, 0, int(is_damaged)]


def test_crash_before_the_first_spooled_record_is_a_loss_despite_a_copy(
        cluster, tmp_path, start_seconds):  # noqa: F811
    """Neither the feed nor the spool has a packet of the pipe, so nothing identifies the copy."""
    spool_directory, path = tmp_path / "spool", tmp_path / "saved.pcap"
    path.write_bytes(make_capture(start_seconds, 100))
    crash_before_session(cluster, spool_directory, [path.read_bytes()])
    for chunk_path in spool_directory.glob("*.records"):
        chunk_path.unlink()  # As after a crash before the first write.
    run_collect(cluster, path)

    collect_pipe(cluster, make_capture(start_seconds + 2, 100), "--spool-dir", spool_directory)

    assert wait_for_totals(cluster, 200) == [200, 0, 1]


@pytest.mark.parametrize("follows", [False, True])
def test_open_stream_delays_no_spooled_packet_and_is_one_loss(
        cluster, directory, tmp_path, start_seconds, follows):  # noqa: F811
    options = ["--spool-dir", tmp_path / "spool"]
    crash_before_session(cluster, tmp_path / "spool", [make_capture(start_seconds, 100)])

    cluster.kill_node(0)  # A follower prints nothing else before its first file.
    with open_collector(cluster, *options, *(["--follow", directory] if follows else ["-"]),
                        first_message=b"retrying") as run:
        cluster.restart_node(0)
        wait_for_totals(cluster, 100)
        (directory / "0.pcap").write_bytes(make_capture(start_seconds + 2, 100))
        write_input(run, make_capture(start_seconds + 2, 100))
        assert wait_for_totals(cluster, 200) == [200, 0, 1]
        run.terminate()
        run.wait(TIMEOUT_SECONDS)

    assert deliver_spool(cluster, tmp_path / "spool")["next_sequence"] == 200
    assert wait_for_totals(cluster, 200) == [200, 0, 1]


def make_unfiltered_sflow_capture(sample_count, snap_length, seconds):
    """50 TCP packets of 1,500 bytes, truncated to `snap_length`, follow each sample."""
    packet = struct.pack(">BxH5xB2xII", 0x45, 1500, 6, 1, 2).ljust(snap_length, b"\1")
    content = [PCAP_HEADER]
    for index in range(sample_count):
        sample, timestamp = make_sflow_packet(index), struct.pack("<II", seconds, index)
        content += [timestamp + struct.pack("<II", len(sample), len(sample)) + sample,
                    (timestamp + struct.pack("<II", snap_length, 1500) + packet) * 50]
    return b"".join(content)


def test_converted_copy_of_a_long_sample_pipe_is_accepted(cluster):  # noqa: F811
    for sample_count, snap_length in [(1000, 1500), (1010, 1450)]:
        collect_pipe(cluster, make_unfiltered_sflow_capture(sample_count, snap_length, 1000),
                     "--input-format=sflow")

    assert wait_for_totals(cluster, 1010) == [1010, 0, 0]


def test_copy_of_a_long_sample_pipe_that_began_during_an_outage_is_accepted(
        cluster, start_seconds):  # noqa: F811
    collect_pipe_during_outage(
        cluster, False, make_unfiltered_sflow_capture(1000, 1500, start_seconds),
        "--input-format=sflow")

    collect_pipe(cluster, make_unfiltered_sflow_capture(1010, 1500, start_seconds),
                 "--input-format=sflow")

    assert wait_for_totals(cluster, 1010) == [1010, 0, 0]


def test_followed_copy_without_a_new_sample_is_no_loss(
        cluster, directory, start_seconds):  # noqa: F811
    option = "--input-format=ipfix"
    empty_message = make_udp_packet(4739, struct.pack(">HHIII", 10, 16, 0, 21, 1))
    content = PCAP_HEADER + make_records(
        start_seconds, [*map(make_ipfix_packet, range(20)), empty_message])
    crash_after_acknowledgement(cluster, content, 20, option)
    (directory / "0.pcap").write_bytes(content)
    # Only the report shows whether the follower had compared the copy before its stop.
    for delay_seconds in (0.5, 3, 30):
        with open_collector(cluster, option, "--format=json", "--follow", directory) as run:
            time.sleep(delay_seconds)
            run.terminate()
            if json.loads(run.communicate(timeout=TIMEOUT_SECONDS)[0])["resumed_packets"] == 20:
                break

    collect_pipe(cluster, make_sample_capture(make_ipfix_packet, range(20, 40), start_seconds + 1),
                 option)

    assert wait_for_totals(cluster, 40) == [40, 0, 0]
