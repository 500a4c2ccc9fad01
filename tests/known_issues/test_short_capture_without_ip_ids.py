"""A second capture with a short first file, in which nine tenths of the flows lack IP ids."""

from known_issues.expected_failures import check_promise, expect_failure
from system.collector_files.test_short_second_capture import count_excess_packets


@expect_failure("so short a file of that traffic can have the same packets by chance")
def test_short_second_capture_of_flows_without_ip_ids_adds_no_duplicate(start_cluster, tmp_path):
    excess_count = count_excess_packets(start_cluster, tmp_path, 20_000, 10)

    check_promise(excess_count <= 0, f"{excess_count=}")
