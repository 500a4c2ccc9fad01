"""A running capture on the follower's host, whose clock has stepped back."""

import os
import subprocess
import time

import pytest
from harness.collection import open_collector, run_collect
from harness.processes import TIMEOUT_SECONDS, wait_until
from harness.streams import PCAP_HEADER
from system.collector_files.test_replaced_files import wait_for_listing
from system.collector_files.test_rotated_files import (  # noqa: F401
    cluster, directory, get_feed_status, wait_for_counts, write_idle_file)
from system.collector_files.test_unproven_continuity import wait_for_losses
from system.collector_streams.test_delayed_paths import make_record


@pytest.mark.parametrize("is_ring, step_seconds", [(False, 3600), (True, 3600), (False, 0.2)])
def test_buffered_capture_is_no_loss_after_a_restart(
        cluster, directory, is_ring, step_seconds):  # noqa: F811
    """Without -U, tcpdump writes blocks of 4,096 bytes, so its file ends within a record."""
    if int(subprocess.check_output(["stat", "--format=%W", directory])) == 0:
        pytest.skip("needs a file system with birth times")
    if is_ring:
        write_idle_file(directory / "1.pcap", PCAP_HEADER + make_record(time.time() - 60, 1000))
        run_collect(cluster, directory / "1.pcap")
    with open(directory / "1.pcap", "wb", buffering=0) as file:
        open_time = os.fstat(file.fileno()).st_ctime
        write_idle_file(directory / "0.pcap",
                        PCAP_HEADER + make_record(open_time + step_seconds, 0))
        start_time = open_time - 0.5
        records = [make_record(start_time + index / 10_000, index) for index in range(1, 201)]
        with open_collector(cluster, "--follow", directory) as follower:
            wait_until(lambda: get_feed_status(cluster, is_ring + 1))
            wait_until(lambda: time.time() > open_time + 0.3)  # The small step has elapsed.
            file.write(PCAP_HEADER + b"".join(records[:100]) + records[100][:20])
            wait_until(lambda: get_feed_status(cluster, is_ring + 101))
            follower.terminate()
            assert follower.wait(TIMEOUT_SECONDS) == 0
        os.utime(directory / "1.pcap", (1, 1))  # The link has been quiet for over 20 s.

        with open_collector(cluster, "--follow", directory):
            wait_for_listing(directory, 15)
            file.write(records[100][20:] + b"".join(records[101:]))
            status = wait_until(lambda: get_feed_status(cluster, is_ring + 201))

    assert (status["valid_packets"], status["unknown_losses"]) == (is_ring + 201, 0)


def test_truncated_late_upload_over_an_earlier_file_is_a_loss(cluster, directory):  # noqa: F811
    """`scp` keeps the inode of a ring's file, whose birth time then precedes all of its packets."""
    def make_capture(number):
        return PCAP_HEADER + b"".join(make_record(start_time + (100 * number + index) / 10**5,
                                                  100 * number + index) for index in range(100))

    (directory / "ring0").touch()
    start_time = time.time()
    with open_collector(cluster, "--follow", directory):
        (directory / "ring0").write_bytes(make_capture(0))
        write_idle_file(directory / "ring1", make_capture(2))
        wait_until(lambda: get_feed_status(cluster, 200))
    content = make_capture(1)
    (directory / "ring0").write_bytes(content[:len(content) // 2])
    os.utime(directory / "ring0", (1, 1))  # Exceeds the timeout of an upload.

    with open_collector(cluster, "--follow", directory):
        wait_for_losses(cluster, 1)
        wait_for_counts(cluster, 249, 1)
