"""A rotation between two reordered packets, across a restart of the follower."""

from harness.collection import open_collector
from harness.processes import TIMEOUT_SECONDS, wait_until
from known_issues.expected_failures import check_promise, expect_slow_failure
from system.collector_files.test_rotated_files import (
    FILE_HEADER, get_feed_status, make_records, write_idle_file)


@expect_slow_failure("the last file of a stopped follower cannot be compared once it is deleted")
def test_one_late_packet_after_a_deleted_file_is_no_loss(cluster, directory):
    """Packet 19,998 is the first of the second file."""
    write_idle_file(directory / "0.pcap",
                    FILE_HEADER + make_records(0, 19_998) + make_records(19_999, 20_000))
    with open_collector(cluster, "--follow", directory) as follower:
        wait_until(lambda: get_feed_status(cluster, 19_999))
        follower.terminate()
        assert follower.wait(TIMEOUT_SECONDS) == 0
    (directory / "0.pcap").unlink()
    write_idle_file(directory / "1.pcap",
                    FILE_HEADER + make_records(19_998, 19_999) + make_records(20_000, 21_000))

    with open_collector(cluster, "--follow", directory):
        status = wait_until(lambda: get_feed_status(cluster, 20_999))

    check_promise((status["valid_packets"], status["unknown_losses"]) == (21_000, 0), status)
