"""A second capture with a short first file, in which flows lack IP ids."""

import random

from known_issues.expected_failures import check_promise, expect_failure
from system.collector_files.test_short_second_capture import count_excess_packets, make_packets


@expect_failure("so short a file of that traffic can have the same packets by chance")
def test_short_second_capture_of_flows_without_ip_ids_adds_no_duplicate(start_cluster, tmp_path):
    excess_count = count_excess_packets(start_cluster, tmp_path, make_packets(10), 20_000)

    check_promise(excess_count <= 0, f"{excess_count=}")


@expect_failure("100 packets are too few to show that a match is no coincidence")
def test_second_capture_with_100_packets_in_its_first_file_adds_no_duplicate(
        start_cluster, tmp_path):
    generator = random.Random(2)
    packets = []
    for time in range(0, 1_500_000, 300):
        source = 1 + generator.randrange(100)
        packets.append((time, source, (source % 5 != 0) * generator.randrange(1, 2**16)))

    excess_count = count_excess_packets(start_cluster, tmp_path, packets, 30_000, 15_000)

    check_promise(excess_count <= 0, f"{excess_count=}")
