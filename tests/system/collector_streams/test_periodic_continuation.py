"""Consecutive pipes of periodic traffic with a constant IP id."""

import struct

import pytest
from harness.streams import PCAP_HEADER, collect_pipe
from system.collector_streams.test_repeated_handover_packets import get_start_microseconds

HOST_COUNT = 1000


def make_capture(indexes, start, unique_interval=None):
    """Each host sends a packet every 500 ms. One in `unique_interval` has a new source instead."""
    def get_source(index):
        return 1 + (index if unique_interval and index % unique_interval == 1
                    else index % HOST_COUNT)

    return PCAP_HEADER + b"".join(
        struct.pack("<4I", *divmod(start + 500_000 * index // HOST_COUNT, 10**6), 20, 52)
        + struct.pack(">BxH8xII", 0x45, 52, get_source(index), 1) for index in indexes)


@pytest.mark.parametrize("packet_count", [1000, 1800])
def test_next_pipe_of_periodic_traffic_loses_nothing(start_cluster, packet_count):
    """The second pipe ends before the first one's last packets have recurred twice."""
    cluster = start_cluster(node_count=1)
    start = get_start_microseconds()
    collect_pipe(cluster, make_capture(range(20_000), start))

    summary = collect_pipe(cluster, make_capture(range(20_000, 20_000 + packet_count), start))

    assert (summary["valid_packets"], summary["ambiguous_packets"]) == (packet_count, 0)


@pytest.mark.parametrize("delay, unique_interval", [(300_000, None), (500_000, 2)])
def test_short_second_capture_of_periodic_traffic_adds_no_duplicate(
        start_cluster, delay, unique_interval):
    cluster = start_cluster(node_count=1)
    start = get_start_microseconds()
    collect_pipe(cluster, make_capture(range(20_000), start, unique_interval))

    summary = collect_pipe(cluster, make_capture(
        range(20_000 - delay // 500, 20_400), start + delay, unique_interval))

    assert summary["valid_packets"] <= 400
