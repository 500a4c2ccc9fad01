"""Handovers to a longer path whose repeated packets equal those of ordinary traffic."""

from known_issues.expected_failures import check_promise, expect_failure
from system.collector_files.test_rotated_files import FILE_HEADER, get_feed_status
from system.collector_streams.test_repeated_handover_packets import (
    follow_capture, get_start_microseconds, make_records)


@expect_failure("without an overlap, a delay of 2 s equals traffic that recurs every 2 s")
def test_successor_that_begins_later_on_a_path_2_seconds_longer_adds_no_duplicate(
        cluster, tmp_path):
    start = get_start_microseconds()
    follow_capture(cluster, tmp_path / "first", FILE_HEADER + make_records(range(20_000), start),
                   20_000)
    follow_capture(cluster, tmp_path / "second", FILE_HEADER + make_records(
        range(10_000, 21_000), start + 2_000_000), 21_000)

    status = get_feed_status(cluster, 21_000)
    check_promise(status["valid_packets"] == 21_000, status)
