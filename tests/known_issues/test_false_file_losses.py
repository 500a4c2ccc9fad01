"""Deletions of collected files that add a loss or packets."""

import gzip

from harness.collection import open_collector, run_collect
from harness.processes import TIMEOUT_SECONDS
from known_issues.expected_failures import check_promise, expect_failure
from known_issues.test_input_recognition import wait_for_loss_count
from system.test_directory_listings import block_listing
from system.test_replaced_files import wait_for_listing
from system.test_rotated_files import (
    get_feed_status, make_capture, wait_for_counts, write_idle_file)
from system.test_shredded_files import RECORD_COUNT, shred_file, write_hdr_files


@expect_failure("a cursor does not show that its file was read to the end", strict=False)
def test_deleted_last_file_of_an_earlier_run_is_no_loss_at_a_stop(cluster, directory):
    for number in (1, 2):
        write_idle_file(directory / f"{number}.pcap", make_capture(number))
    run_collect(cluster, directory)
    # Later files wait for the incomplete upload.
    (directory / "0.pcap.gz").write_bytes(gzip.compress(make_capture(0))[:-20])
    with open_collector(cluster, "--follow", directory) as follower:
        wait_for_listing(directory)
        for number in (1, 2):
            (directory / f"{number}.pcap").unlink()
        follower.terminate()
        assert follower.wait(TIMEOUT_SECONDS) == 0

    write_idle_file(directory / "3.pcap", make_capture(3))
    run_collect(cluster, directory / "3.pcap")
    loss_count = wait_for_loss_count(cluster, 300)
    check_promise(loss_count == 0, f"loss_count is {loss_count}, expected 0")


@expect_failure("the gap check ignores a loss that was stated at a stop", strict=False)
def test_loss_that_is_stated_at_a_stop_is_no_gap_at_the_restart(cluster, directory):
    write_idle_file(directory / "0.pcap", make_capture(0))
    with open_collector(cluster, "--follow", directory) as follower:
        wait_for_counts(cluster, 100, 0)
        with block_listing(directory / "empty"):
            write_idle_file(directory / "1.pcap", make_capture(1))
            for number in (0, 1):
                (directory / f"{number}.pcap").unlink()
            follower.terminate()
        assert follower.wait(TIMEOUT_SECONDS) == 0

    write_idle_file(directory / "2.pcap", make_capture(2))
    with open_collector(cluster, "--follow", directory):
        loss_count = wait_for_loss_count(cluster, 200)
        check_promise(loss_count == 1, f"loss_count is {loss_count}, expected 1")


@expect_failure("any bytes of a closed .hdr file are records", strict=False)
def test_shredded_hdr_file_that_remains_adds_no_packets(cluster, directory):
    write_hdr_files(directory, range(2))
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 2 * RECORD_COUNT, 0)
        shred_file(directory / "0.hdr", removes_file=False)
        wait_for_listing(directory, 10)
        write_hdr_files(directory, [2])
        wait_for_loss_count(cluster, 3 * RECORD_COUNT)
        extra_count = get_feed_status(cluster, 1)["valid_packets"] - 3 * RECORD_COUNT
        check_promise(extra_count == 0, f"the feed has {extra_count} extra packets")
