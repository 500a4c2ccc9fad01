"""Files that `collect` refuses although they are ordinary."""

import pytest
from harness.collection import run_collect
from known_issues.expected_failures import check_promise, expect_failure
from system.collector_files.test_late_packets import write_captures_with_late_packets
from system.collector_files.test_overlapping_captures import collect_pair, get_count, make_pcap
from system.collector_files.test_reordered_rotations import UNNAMED_ROTATIONS


@expect_failure("consecutive packets in the period of a deleted file can be a copy of it")
def test_consecutive_late_packets_do_not_refuse_the_rest_of_their_file(cluster, directory):
    write_captures_with_late_packets(cluster, directory, {5010, 5011})

    result = run_collect(cluster, directory, check=False)

    check_promise(result.returncode == 0, result.stderr)


@expect_failure("the same bytes can be an overlapping export")
@pytest.mark.parametrize(
    "name", ["lagging_into_the_first_file", "lagging_by_one_block", "lagging_by_one_file"])
def test_rotation_of_two_unnamed_interfaces_with_equal_packets_is_sent(cluster, tmp_path, name):
    first_packets, second_packets = UNNAMED_ROTATIONS[name]

    result = collect_pair(
        cluster, tmp_path, make_pcap(first_packets), make_pcap(second_packets), deletes_first=False)

    check_promise("second interface" not in result.stderr, result.stderr)
    assert get_count(result) == len(second_packets)
