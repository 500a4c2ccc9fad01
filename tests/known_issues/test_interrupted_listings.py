"""A follower that is suspended while it lists its directory."""

import contextlib
import os
import time
from pathlib import Path

from harness.collection import open_collector
from harness.processes import TIMEOUT_SECONDS, wait_until
from known_issues.expected_failures import check_promise, expect_failure
from system.test_rotated_files import (
    get_feed_status, make_capture, pause_process, wait_for_counts, write_idle_file)


def has_open_path(process, path):
    with contextlib.suppress(FileNotFoundError):
        return any(os.readlink(link) == str(path)
                   for link in Path(f"/proc/{process.pid}/fd").iterdir())
    return False


@expect_failure("the first file that is created during a listing is presumed to be in it",
                strict=False)
def test_name_that_is_reused_twice_during_a_listing_is_a_loss(cluster, directory):
    for number in range(5000):  # They prolong each listing.
        (directory / f".{number}").touch()
    write_idle_file(directory / "ring.pcap", make_capture(0))
    write_idle_file(directory / "1.pcap", make_capture(1))
    with open_collector(cluster, "--follow", directory) as follower:
        wait_for_counts(cluster, 200, 0)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            assert time.monotonic() < deadline
            if has_open_path(follower, directory):
                with pause_process(follower):
                    if has_open_path(follower, directory):
                        for number in (2, 3):
                            write_idle_file(directory / "ring.pcap", make_capture(number))
                        break
        status = wait_until(lambda: get_feed_status(cluster, 300))

    check_promise(status["unknown_losses"] == 1, status)
