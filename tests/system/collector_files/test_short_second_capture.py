"""A follower's successor on a path that delays each flow by 5 to 15 ms, with short files."""

import random
import struct

import pytest
from harness.collection import open_collector
from harness.processes import wait_until
from known_issues.feed_counts import stop_collector, wait_for_feed_counts
from system.collector_files.test_rotated_files import FILE_HEADER, write_idle_file

END_MICROSECONDS = 300_000


def make_capture(packets):
    return FILE_HEADER + b"".join(
        struct.pack("<4I", 1_700_000_000 + time // 10**6, time % 10**6, 20, 52)
        + struct.pack(">BxHH6xII", 0x45, 52, ip_id, source, 1) for time, source, ip_id in packets)


def make_packets(id_flow_interval):
    """100,000 packets/s. One flow in `id_flow_interval` has IP ids."""
    generator = random.Random(1)
    packets = []
    for time in range(0, 1_500_000, 10):
        source = 1 + generator.randrange(1 << generator.randint(1, 14))
        ip_id = (source % id_flow_interval == 1) * generator.randrange(1, 2**16)
        packets.append((time, source, ip_id))
    return packets


def count_excess_packets(start_cluster, tmp_path, packets, first_file_microseconds, min_delay=5000):
    cluster = start_cluster(node_count=1)
    delayed = sorted((time + min_delay + source * 40503 % 10_000, source, ip_id)
                     for time, source, ip_id in packets)
    rotation_time = END_MICROSECONDS + first_file_microseconds
    directories = {
        "old": [[packet for packet in packets if packet[0] < END_MICROSECONDS]],
        "new": [[packet for packet in delayed if END_MICROSECONDS <= packet[0] < rotation_time],
                [packet for packet in delayed if packet[0] >= rotation_time]]}

    for name, files in directories.items():
        (tmp_path / name).mkdir()
        for index, records in enumerate(files):
            write_idle_file(tmp_path / name / f"{index}.pcap", make_capture(records))
        with open_collector(cluster, "--format=json", "--follow", tmp_path / name) as collector:
            wait_for_feed_counts(cluster, len(directories["old"][0]))
            wait_until(lambda: name == "old" or (
                (counts := wait_for_feed_counts(cluster, 0))["unknown_losses"]
                or counts["valid_packets"] >= len(packets)))
            counts = stop_collector(cluster, collector)

    return counts["valid_packets"] - len(packets)


@pytest.mark.parametrize("first_file_microseconds", [20_000, 1_000_000])
def test_second_capture_with_a_short_first_file_adds_no_duplicate(
        start_cluster, tmp_path, first_file_microseconds):
    packets = make_packets(2)

    assert count_excess_packets(start_cluster, tmp_path, packets, first_file_microseconds) <= 0
