"""Captures that are collected again with other values of --decapsulate and --mtu."""

import json
import struct
import subprocess

import pytest
from harness.collection import (
    open_collector, query_whole_feed, run_collect, wait_for_seen_packets)
from harness.processes import SOURCE_DIRECTORY
from system.collector_files.test_repeated_inputs import upgrade_from_first_release
from system.collector_files.test_rotated_files import (  # noqa: F401
    FILE_HEADER, cluster, directory, make_record, wait_for_counts, write_idle_file)
from system.sampling.test_sampled_captures import make_ip_packet, make_sflow_datagram, write_capture

SECOND_RELEASE_BINARY = SOURCE_DIRECTORY / "build" / "trafmat-0.2.0"


def make_packet_record(index, packet):
    return make_record(100 * index, 0)[:8] + struct.pack("<II", len(packet), len(packet)) + packet


def make_vxlan_record(index):
    payload = b"\x08\0\0\0\0\0\1\0" + bytes(12) + b"\x08\0" + make_ip_packet(1000 + index)
    return make_packet_record(index, make_ip_packet(
        1, 17, struct.pack(">4H", 1, 4789, 8 + len(payload), 0) + payload))


def make_large_record(index):
    """With an MTU of 1,500 bytes, it counts as two segments."""
    tcp_header = struct.pack(">2H2I2B3H", 1, 2, 0, 0, 0x50, 0x10, 0, 0, 0)
    return make_packet_record(index, make_ip_packet(1000 + index, 6, tcp_header + b"x" * 2000))


def make_content(make_one_record, begin, end):
    return FILE_HEADER + b"".join(map(make_one_record, range(begin, end)))


def test_only_new_packets_are_decapsulated(cluster, tmp_path):  # noqa: F811
    path = tmp_path / "0.pcap"
    for number, options in enumerate([[], ["--decapsulate"], [], ["--decapsulate"]]):
        if number > 0:
            assert json.loads(run_collect(cluster, *options, path).stdout)["valid_packets"] == 0
        path.write_bytes(make_content(make_vxlan_record, 0, 100 * number + 100))
        assert json.loads(run_collect(cluster, *options, path).stdout)["valid_packets"] == 100

    assert query_whole_feed(cluster, 400)["unique_sources"] == 201


def test_follower_that_restarts_with_another_mtu_counts_once(cluster, directory):  # noqa: F811
    expected_count = 0
    for number, (options, segment_count) in enumerate(
            [([], 1), (["--mtu=1500"], 2), (["--mtu=800"], 3), ([], 1)]):
        # The last file of the previous run has grown.
        for index in range(max(number - 1, 0), number + 1):
            write_idle_file(directory / f"{index}.pcap", make_content(
                make_large_record, 100 * index, 100 * index + (50 if index == number else 100)))
            expected_count += 50 * segment_count
        with open_collector(cluster, *options, "--follow", directory):
            wait_for_counts(cluster, expected_count, 0)


@pytest.mark.parametrize("begin, is_piped", [(100, True), (0, False), (150, False)],
                         ids=["pipe", "concatenation", "overlap"])
def test_any_copy_is_recognized_with_other_options(
        cluster, tmp_path, begin, is_piped):  # noqa: F811
    path = tmp_path / "0.pcap"
    path.write_bytes(make_content(make_vxlan_record, 100, 200))
    run_collect(cluster, path)
    path.write_bytes(make_content(make_vxlan_record, begin, 300))

    with subprocess.Popen(["cat", path], stdout=subprocess.PIPE) as pipe:
        run_collect(cluster, "--decapsulate", "-" if is_piped else path, stdin=pipe.stdout)

    new_count = 200 if begin == 0 else 100
    assert query_whole_feed(cluster, 100 + new_count)["unique_sources"] == 1 + new_count


def test_neighbor_with_other_packets_of_the_same_period_is_appended(
        cluster, directory):  # noqa: F811
    (directory / "0.pcap").write_bytes(make_content(make_vxlan_record, 0, 100))
    run_collect(cluster, directory)
    (directory / "1.pcap").write_bytes(FILE_HEADER + b"".join(
        make_record(100 * index + 50, index) for index in range(10, 50)))

    result = run_collect(cluster, "--decapsulate", directory)

    assert json.loads(result.stdout)["valid_packets"] == 40


@pytest.mark.skipif(not SECOND_RELEASE_BINARY.exists(), reason=f"needs {SECOND_RELEASE_BINARY}")
def test_capture_of_release_0_2_0_counts_once(start_cluster, monkeypatch, tmp_path):
    path = tmp_path / "0.pcap"
    path.write_bytes(make_content(make_vxlan_record, 0, 100))
    upgraded_cluster = upgrade_from_first_release(
        start_cluster, monkeypatch, lambda old_cluster: run_collect(old_cluster, path),
        SECOND_RELEASE_BINARY)
    path.write_bytes(make_content(make_vxlan_record, 0, 150))

    for expected in (50, 0):
        result = run_collect(upgraded_cluster, "--decapsulate", path)
        assert json.loads(result.stdout)["valid_packets"] == expected


@pytest.mark.parametrize("first_direction, second_direction, valid_count", [
    ("ingress", "egress", 50), ("egress", "both", 90), ("both", "ingress", 100)])
def test_sflow_direction_applies_only_to_new_samples(
        cluster, tmp_path, first_direction, second_direction, valid_count):  # noqa: F811
    for direction, datagram_count in [
            (first_direction, 90), (second_direction, 90), (second_direction, 120),
            (first_direction, 120)]:
        path = write_capture(
            tmp_path / "0.pcap", [make_sflow_datagram(index) for index in range(datagram_count)])
        run_collect(cluster, "--input-format=sflow", "--sflow-direction", direction, path)

    status = wait_for_seen_packets(cluster, valid_count)
    assert (status["lost_packets"], status["unknown_losses"]) == (0, 0)
