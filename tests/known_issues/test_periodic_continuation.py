"""Consecutive pipes of one capture of periodic traffic with a constant IP id."""

import struct

from harness.streams import PCAP_HEADER, collect_pipe
from known_issues.expected_failures import check_promise, expect_slow_failure
from system.collector_streams.test_repeated_handover_packets import get_start_microseconds

HOST_COUNT = 1000


@expect_slow_failure("the tail sample finds a period only within 256 to 511 packets")
def test_next_pipe_of_periodic_traffic_loses_nothing(start_cluster):
    """Each host sends a packet every 500 ms. The second pipe ends after 900 ms."""
    cluster = start_cluster(node_count=1)
    start = get_start_microseconds()
    records = [
        struct.pack("<4I", *divmod(start + 500_000 * index // HOST_COUNT, 10**6), 20, 52)
        + struct.pack(">BxH8xII", 0x45, 52, 1 + index % HOST_COUNT, 1)
        for index in range(109 * HOST_COUNT // 5)]
    collect_pipe(cluster, PCAP_HEADER + b"".join(records[:20 * HOST_COUNT]))

    summary = collect_pipe(cluster, PCAP_HEADER + b"".join(records[20 * HOST_COUNT:]))

    check_promise(summary["valid_packets"] == len(records) - 20 * HOST_COUNT, summary)
