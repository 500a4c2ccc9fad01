"""A running capture with another host's timestamps, which begins before an earlier file."""

import os

from harness.collection import open_collector
from harness.processes import TIMEOUT_SECONDS, wait_until
from known_issues.expected_failures import check_promise, expect_slow_failure
from system.collector_files.test_replaced_files import wait_for_listing
from system.collector_files.test_rotated_files import (
    FILE_HEADER, get_feed_status, make_record, make_records, write_idle_file)


@expect_slow_failure("a file that was not created for its first packet counts as a late upload")
def test_buffered_capture_is_no_loss_after_a_restart(start_cluster, tmp_path):
    """Without -U, tcpdump writes blocks of 4,096 bytes, so its file ends within a record."""
    cluster = start_cluster(node_count=1)
    directory = tmp_path / "captures"
    directory.mkdir()
    write_idle_file(directory / "0.pcap", FILE_HEADER + make_record(3600 * 10**6, 1))
    content = FILE_HEADER + make_records(20_000, 21_000)
    with open(directory / "1.pcap", "wb", buffering=0) as file:
        with open_collector(cluster, "--follow", directory) as follower:
            wait_until(lambda: get_feed_status(cluster, 1))
            file.write(content[:4096])
            wait_until(lambda: get_feed_status(cluster, 114))
            follower.terminate()
            assert follower.wait(TIMEOUT_SECONDS) == 0
        os.utime(directory / "1.pcap", (1, 1))  # The link has been quiet for over 20 s.

        with open_collector(cluster, "--follow", directory):
            wait_for_listing(directory, 15)
            file.write(content[4096:])
            status = wait_until(lambda: get_feed_status(cluster, 1001))

    check_promise(status["unknown_losses"] == 0, status)
