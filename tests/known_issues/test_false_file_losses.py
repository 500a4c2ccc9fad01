"""Deletions of collected files that add a loss."""

import random
import subprocess

import pytest
from harness.collection import open_collector, run_collect
from known_issues.expected_failures import check_promise, expect_failure, expect_slow_failure
from known_issues.test_input_recognition import check_only_new_packets_are_sent, wait_for_loss_count
from system.test_follower_stops import stop_follower_after_deletion
from system.test_rotated_files import make_capture, pause_process, wait_for_counts, write_idle_file
from system.test_shredded_files import RECORD_COUNT, shred_file, write_hdr_files


@expect_failure("a loss from a stop covers a gap only until the feed gets another packet")
def test_loss_that_is_stated_before_an_earlier_file_is_no_gap_after_it(cluster, directory):
    for number in (1, 2):
        write_idle_file(directory / f"{number}.pcap", make_capture(number))
    stop_follower_after_deletion(cluster, directory, ["2.pcap"])
    run_collect(cluster, directory)
    (directory / "1.pcap").unlink()

    write_idle_file(directory / "3.pcap", make_capture(3))
    with open_collector(cluster, "--follow", directory):
        loss_count = wait_for_loss_count(cluster, 200)
        check_promise(loss_count == 1, f"loss_count is {loss_count}, expected 1")


@expect_failure("a shredded file that remains looks like a damaged one that reuses its name")
def test_shredded_file_that_remains_is_no_loss(cluster, directory):
    write_hdr_files(directory, range(2))
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, 2 * RECORD_COUNT, 0)
        shred_file(directory / "0.hdr", removes_file=False)
        write_hdr_files(directory, [2])
        loss_count = wait_for_loss_count(cluster, 3 * RECORD_COUNT)
        check_promise(loss_count == 0, f"loss_count is {loss_count}, expected 0")


@expect_failure("the followed file can have got packets directly before it was overwritten")
def test_shredded_followed_file_is_no_loss(cluster, directory):
    write_hdr_files(directory, [0])
    with open_collector(cluster, "--follow", directory):
        wait_for_counts(cluster, RECORD_COUNT, 0)
        shred_file(directory / "0.hdr")
        write_hdr_files(directory, [1])
        loss_count = wait_for_loss_count(cluster, 2 * RECORD_COUNT)
        check_promise(loss_count == 0, f"loss_count is {loss_count}, expected 0")


@expect_failure("any bytes of a new .hdr file are records")
def test_shredded_hdr_file_that_the_feed_lacks_adds_no_packets(cluster, directory):
    write_idle_file(directory / "0.hdr", random.Random(1).randbytes(90 * RECORD_COUNT))

    check_only_new_packets_are_sent(run_collect(cluster, directory, check=False), 0)


@expect_failure("only its content shows that the last file of an earlier run was read to its end")
@pytest.mark.parametrize("cleanup_option", ["truncates_files", "compresses_files"])
def test_emptied_last_file_of_an_earlier_run_is_no_loss(cluster, directory, cleanup_option):
    write_idle_file(directory / "1.pcap", make_capture(1))
    run_collect(cluster, directory)

    stop_follower_after_deletion(cluster, directory, ["1.pcap"], **{cleanup_option: True})

    write_idle_file(directory / "2.pcap", make_capture(2))
    run_collect(cluster, directory / "2.pcap")
    loss_count = wait_for_loss_count(cluster, 200)
    check_promise(loss_count == 0, f"loss_count is {loss_count}, expected 0")


@expect_slow_failure("an unlisted compressed copy is not matched with an original that was moved")
@pytest.mark.parametrize("hook_command", [
    "mv 0.pcap ..; gzip -c ../0.pcap > 0.pcap.gz; mv 0.pcap.gz ..",
    "gzip -c 0.pcap > ../copy; mv 0.pcap ..; mv ../copy 0.pcap.gz; mv 0.pcap.gz ..",
    "gzip -k 0.pcap; mv 0.pcap ..; rm 0.pcap.gz"], ids=["created", "moved_in", "deleted"])
def test_compressed_copy_of_an_archived_capture_is_no_loss(cluster, directory, hook_command):
    write_idle_file(directory / "0.pcap", make_capture(0))
    with open_collector(cluster, "--follow", directory) as follower:
        wait_for_counts(cluster, 100, 0)
        with pause_process(follower):
            subprocess.run(["sh", "-ec", hook_command], cwd=directory, check=True)
        for number in (1, 2):
            write_idle_file(directory / f"{number}.pcap", make_capture(number))
            loss_count = wait_for_loss_count(cluster, 100 * (number + 1))
        check_promise(loss_count == 0, f"loss_count is {loss_count}, expected 0")
