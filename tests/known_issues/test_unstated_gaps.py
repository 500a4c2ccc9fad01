"""Captures that are missing from a followed directory, without a loss or unobserved time."""

from harness.collection import open_collector, run_collect
from harness.processes import wait_until
from known_issues.expected_failures import check_promise, expect_failure
from system.test_rotated_files import get_feed_status, make_capture, write_idle_file

CAPTURE_SECONDS = 0.01  # The period of one make_capture().


@expect_failure("unobserved time begins at the feed's latest packet, whichever command sent it")
def test_gap_before_a_capture_from_another_directory_is_stated(cluster, directory, tmp_path):
    write_idle_file(directory / "0.pcap", make_capture(0))
    run_collect(cluster, directory)
    (directory / "0.pcap").unlink()
    write_idle_file(tmp_path / "2.pcap", make_capture(2))
    run_collect(cluster, tmp_path / "2.pcap")
    write_idle_file(directory / "3.pcap", make_capture(3))

    with open_collector(cluster, "--follow", directory):
        status = wait_until(lambda: get_feed_status(cluster, 300))

    assert status["valid_packets"] == 300
    check_promise(
        status["unknown_losses"] == 1 or status["unobserved_seconds"] >= CAPTURE_SECONDS, status)


@expect_failure("such a file looks preallocated, and an empty feed has no time before it")
def test_first_file_of_a_feed_that_has_only_zeros_is_stated(cluster, directory):
    write_idle_file(directory / "0.pcap", bytes(1 << 20))
    write_idle_file(directory / "1.pcap", make_capture(2))

    with open_collector(cluster, "--follow", directory):
        status = wait_until(lambda: get_feed_status(cluster, 100))

    assert status["valid_packets"] == 100
    check_promise(status["unknown_losses"] == 1 or status["unobserved_seconds"] > 0, status)
