"""Handovers to a collector that receives each packet later, and so repeats the last ones."""

import struct
import time

import pytest
from harness.collection import open_collector, write_input
from harness.processes import TIMEOUT_SECONDS, wait_until
from system.collector_files.test_rotated_files import (
    FILE_HEADER, get_feed_status, make_pcapng_block)

PATH_DELAY_MICROSECONDS = 300_000
IPV6_PACKET = struct.pack(">IHBBH14xH14x", 6 << 28, 0, 59, 64, 0x2001, 0x2002)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=1)


def get_start_microseconds():
    """A pipe with these timestamps is live, however long the test takes."""
    return time.time_ns() // 1000 + 3600 * 10**6


def make_packet(index):
    return struct.pack(">BxH8xII", 0x45, 20, index + 1, 1)


def make_records(indexes, start, packet_factory=make_packet):
    """Packet i has the timestamp `start` + 100 * i, in microseconds."""
    packets = ((start + 100 * index, packet_factory(index)) for index in indexes)
    return b"".join(struct.pack("<4I", *divmod(timestamp, 10**6), len(packet), len(packet)) + packet
                    for timestamp, packet in packets)


def make_pcapng(interface_name, indexes, start):
    """`interface_name` has 4 bytes."""
    return (make_pcapng_block(0x0A0D0D0A, struct.pack("<IHHq", 0x1A2B3C4D, 1, 0, -1))
            + make_pcapng_block(1, struct.pack("<HHIHH4s4x", 101, 0, 65535, 2, 4, interface_name))
            + b"".join(make_pcapng_block(6, struct.pack(
                "<5I", 0, *divmod(start + 100 * index, 1 << 32), 20, 20) + make_packet(index))
                for index in indexes))


def follow_capture(cluster, directory, content, min_valid_count):
    """Follows `directory` with `content` appended to its file, and then kills the follower."""
    directory.mkdir(exist_ok=True)
    with open(directory / "0.pcap", "ab") as file:
        file.write(content)
    with open_collector(cluster, "--follow", directory):
        wait_until(lambda: get_feed_status(cluster, min_valid_count))


def check_no_duplicates(cluster, min_valid_count):
    def query_open_window():
        answer = cluster.api.query(level=27, index="open", feeds=0, metrics="all")
        return answer if answer["valid_packets"] >= min_valid_count else None

    answer = wait_until(query_open_window)
    assert answer["valid_packets"] == answer["unique_links"]


def test_handover_after_a_late_record_adds_no_duplicate(cluster, tmp_path):
    start = get_start_microseconds()
    indexes = [*range(100), *range(101, 121), 100, *range(121, 20_000)]
    follow_capture(cluster, tmp_path / "first", FILE_HEADER + make_records(indexes, start), 20_000)
    follow_capture(cluster, tmp_path / "second", FILE_HEADER + make_records(
        range(10_000, 50_000), start + PATH_DELAY_MICROSECONDS), 40_000)

    check_no_duplicates(cluster, 40_000)


def test_handover_to_another_interface_name_adds_no_duplicate(cluster, tmp_path):
    start = get_start_microseconds()
    follow_capture(cluster, tmp_path / "first", make_pcapng(b"eth0", range(20_000), start), 20_000)
    follow_capture(cluster, tmp_path / "second", make_pcapng(
        b"ens3", range(10_000, 50_000), start + PATH_DELAY_MICROSECONDS), 40_000)

    check_no_duplicates(cluster, 40_000)


def test_follower_that_takes_over_again_adds_no_duplicate(cluster, tmp_path):
    start = get_start_microseconds()
    delayed_start = start + PATH_DELAY_MICROSECONDS
    follow_capture(cluster, tmp_path / "first",
                   FILE_HEADER + make_records(range(20_000), delayed_start), 20_000)
    follow_capture(cluster, tmp_path / "second",
                   FILE_HEADER + make_records(range(10_000, 60_000), start), 45_000)
    follow_capture(cluster, tmp_path / "first",
                   make_records(range(20_000, 100_000), delayed_start), 75_000)

    check_no_duplicates(cluster, 75_000)


@pytest.mark.parametrize("delay, first_index", [
    (PATH_DELAY_MICROSECONDS, 20_000), (PATH_DELAY_MICROSECONDS, 1000), (2_000_000, 1000)])
def test_follower_that_replaces_a_pipe_adds_no_duplicate(cluster, tmp_path, delay, first_index):
    start = get_start_microseconds()
    with open_collector(cluster, "-") as collector:
        write_input(collector, FILE_HEADER + make_records(range(30_000), start))
        wait_until(lambda: get_feed_status(cluster, 30_000))
        follow_capture(cluster, tmp_path / "second", FILE_HEADER + make_records(
            range(first_index, 50_000), start + delay), 40_000)

    check_no_duplicates(cluster, 40_000)


def test_successor_of_a_stopped_pipe_with_mostly_ipv6_adds_no_duplicate(cluster):
    def make_mixed_packet(index):
        return IPV6_PACKET if index % 5 else make_packet(index)

    start = get_start_microseconds()
    with open_collector(cluster, "-") as collector:
        write_input(collector, FILE_HEADER + make_records(range(20_000), start, make_mixed_packet))
        wait_until(lambda: get_feed_status(cluster, 4000))
        collector.terminate()
        collector.wait(TIMEOUT_SECONDS)
    with open_collector(cluster, "-") as collector:
        collector.communicate(FILE_HEADER + make_records(
            range(17_000, 40_000), start + 400_000, make_mixed_packet), TIMEOUT_SECONDS)

    check_no_duplicates(cluster, 7000)
