"""Followed files whose loss is not stated or is false, and restarts of a follower."""

import gzip
import resource
import time

from harness.collection import open_collector, run_collect
from harness.processes import TIMEOUT_SECONDS, wait_until
from known_issues.expected_failures import check_promise, expect_failure, expect_slow_failure
from known_issues.test_input_recognition import wait_for_loss_count
from system.test_directory_listings import make_sflow_capture
from system.test_replaced_files import wait_for_listing
from system.test_rotated_files import (
    FILE_HEADER, get_feed_status, make_capture, make_records, pause_process, write_idle_file)


@expect_failure("a deleted file is only in the follower's memory until its turn")
def test_deleted_file_is_a_loss_if_the_follower_is_killed_before_its_turn(cluster, directory):
    for number in range(3):
        write_idle_file(directory / f"{number}.pcap", make_capture(number))
    cluster.kill_node(0)
    with open_collector(cluster, "--follow", directory, first_message=b"retrying"):
        wait_for_listing(directory)
        (directory / "1.pcap").unlink()
        wait_for_listing(directory)
    cluster.restart_node(0)

    with open_collector(cluster, "--follow", directory):
        check_promise(wait_for_loss_count(cluster, 200) > 0, "no loss is stated")


@expect_failure("a deleted file is only in the follower's memory until the cluster answers")
def test_deleted_file_is_a_loss_if_the_follower_exits_during_an_outage(cluster, directory):
    for number in range(3):
        write_idle_file(directory / f"{number}.pcap", make_capture(number))
    cluster.kill_node(0)
    with open_collector(cluster, "--follow", directory, first_message=b"retrying") as follower:
        wait_for_listing(directory)
        (directory / "1.pcap").unlink()
        wait_for_listing(directory)
        follower.terminate()
        follower.communicate(timeout=TIMEOUT_SECONDS)
    cluster.restart_node(0)

    with open_collector(cluster, "--follow", directory):
        check_promise(wait_for_loss_count(cluster, 200) > 0, "no loss is stated")


@expect_failure("without a descriptor, the content of a deleted file cannot be measured")
def test_deleted_upload_beyond_the_descriptor_limit_is_a_loss(cluster, directory):
    write_idle_file(directory / "0.pcap", FILE_HEADER + make_records(0, 50))
    cluster.kill_node(0)
    with open_collector(cluster, "--follow", directory, first_message=b"retrying") as follower:
        resource.prlimit(follower.pid, resource.RLIMIT_NOFILE, (128, 128))
        # Descriptors are assigned in the order of inodes.
        for number in range(40):
            (directory / f".{number}").write_bytes(FILE_HEADER)
        *paths, last_path = sorted(directory.glob(".*"), key=lambda path: path.stat().st_ino)
        for path in paths:
            path.rename(directory / f"header{path.name}")
        with open(last_path, "wb", buffering=0) as upload:
            last_path.rename(directory / "0.pcap.gz")
            upload.write(gzip.compress(make_capture(0))[:-20])
            wait_for_listing(directory)
            (directory / "0.pcap.gz").unlink()
            wait_for_listing(directory)
        write_idle_file(directory / "1.pcap", make_capture(1))
        cluster.restart_node(0)

        check_promise(wait_for_loss_count(cluster, 150) > 0, "no loss is stated")


@expect_slow_failure("a restarted follower reads every capture of samples before a new one")
def test_follower_of_4000_sample_captures_resumes_within_10_seconds(cluster, directory):
    file_count = 4000
    for number in range(file_count):
        write_idle_file(directory / f"{number}.pcap", make_sflow_capture([number + 1]))
    run_collect(cluster, "--input-format=sflow", directory)
    write_idle_file(directory / f"{file_count}.pcap", make_sflow_capture([file_count + 1]))

    deadline = time.monotonic() + 10
    with open_collector(cluster, "--input-format=sflow", "--follow", directory):
        wait_until(lambda: get_feed_status(cluster, file_count + 1) or time.monotonic() >= deadline)
        check_promise(time.monotonic() < deadline, "no new packet was sent within 10 s")


@expect_slow_failure("a restarted follower opens a session for each of about 1,100 captures")
def test_follower_of_4000_collected_files_resumes_within_10_seconds(cluster, directory):
    file_count = 4000
    for number in range(file_count):
        write_idle_file(directory / f"{number}.pcap", make_capture(number))
    run_collect(cluster, directory)
    write_idle_file(directory / f"{file_count}.pcap", make_capture(file_count))

    deadline = time.monotonic() + 10
    with open_collector(cluster, "--follow", directory):
        wait_until(
            lambda: get_feed_status(cluster, 100 * file_count + 1) or time.monotonic() >= deadline)
        check_promise(time.monotonic() < deadline, "no new packet was sent within 10 s")


@expect_slow_failure("a compressed file with the stem of a listed file is presumed to be its copy")
def test_archived_capture_with_the_stem_of_a_collected_one_is_a_loss(cluster, directory, tmp_path):
    write_idle_file(directory / "0.pcap", make_capture(0))
    write_idle_file(directory / "1.pcap", make_capture(1))
    with open_collector(cluster, "--follow", directory) as follower:
        wait_until(lambda: get_feed_status(cluster, 200))
        with pause_process(follower):
            (directory / "0.pcap.gz").write_bytes(gzip.compress(make_capture(2)))
            (directory / "0.pcap.gz").rename(tmp_path / "archived.pcap.gz")
            (directory / "0.pcap").unlink()
            write_idle_file(directory / "3.pcap", make_capture(3))
        wait_until(lambda: get_feed_status(cluster, 300))
        write_idle_file(directory / "4.pcap", make_capture(4))

        check_promise(wait_for_loss_count(cluster, 400) > 0, "no loss is stated")
