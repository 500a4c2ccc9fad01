"""A collector whose spool a newer collector locks between two of its inputs."""

import os
import time

from harness.collection import open_collector, wait_for_seen_packets, write_input
from harness.processes import TIMEOUT_SECONDS
from known_issues.expected_failures import check_promise, expect_slow_failure
from system.test_rotated_files import make_capture
from system.test_spool_recovery import HDR_PIPE, HEADER


@expect_slow_failure("a collector waits for the lock as if its own previous writer held it")
def test_replaced_collector_of_two_pipes_exits_within_10_seconds(cluster, tmp_path):
    options, fifo_path = ["--spool-dir", tmp_path / "spool"], tmp_path / "fifo"
    os.mkfifo(fifo_path)
    with (open(fifo_path, "r+b", buffering=0) as fifo,
          open_collector(cluster, *options, "-", fifo_path, first_message=None) as older):
        fifo.write(make_capture(1))
        write_input(older, make_capture(0))
        wait_for_seen_packets(cluster, 100)
        with open_collector(cluster, *options, *HDR_PIPE) as newer:
            write_input(newer, HEADER * 100)
            wait_for_seen_packets(cluster, 200)

            start_time = time.monotonic()
            older.stdin.close()
            assert older.wait(TIMEOUT_SECONDS) == 1
            duration = time.monotonic() - start_time

    check_promise(duration < 10, f"duration={duration:.1f} s")
