"""Handovers to a longer path whose repeated packets equal those of ordinary traffic."""

import pytest
from compatibility.test_follower_successors import collect_with_release
from harness import collection
from harness.processes import SOURCE_DIRECTORY
from known_issues.expected_failures import check_promise, expect_failure
from system.collector_files.test_rotated_files import FILE_HEADER, get_feed_status
from system.collector_streams.test_repeated_handover_packets import (
    follow_capture, get_start_microseconds, make_records)

RELEASE_BINARY = SOURCE_DIRECTORY / "build" / "trafmat-0.4.0"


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


@pytest.mark.skipif(not RELEASE_BINARY.exists(), reason=f"needs {RELEASE_BINARY}")
@expect_failure("release 0.4.0 stored no sample of a followed file's last packets")
def test_successor_of_a_follower_of_release_0_4_0_adds_no_duplicate(cluster, tmp_path, monkeypatch):
    start = get_start_microseconds()
    with monkeypatch.context() as patch:
        patch.setattr(collection, "BINARY", RELEASE_BINARY)
        follow_capture(cluster, tmp_path / "first",
                       FILE_HEADER + make_records(range(20_000), start), 20_000)
    follow_capture(cluster, tmp_path / "second", FILE_HEADER + make_records(
        range(14_100, 21_000), start + 600_000), 20_001)

    status = get_feed_status(cluster, 20_001)
    check_promise(status["valid_packets"] <= 21_000, status)


@pytest.mark.skipif(not RELEASE_BINARY.exists(), reason=f"needs {RELEASE_BINARY}")
@expect_failure("without an overlap, a delay of 3 s equals traffic that recurs every 3 s")
def test_successor_of_release_0_4_0_on_a_path_3_seconds_longer_is_exact_or_stated(
        cluster, tmp_path):
    start = get_start_microseconds()
    collect_with_release(
        cluster, tmp_path / "0.pcap", FILE_HEADER + make_records(range(20_000), start))
    follow_capture(cluster, tmp_path / "second", FILE_HEADER + make_records(
        range(19_000, 21_000), start + 3_000_000), 21_000)

    status = get_feed_status(cluster, 21_000)
    check_promise(status["valid_packets"] == 21_000 or status["unknown_losses"], status)
