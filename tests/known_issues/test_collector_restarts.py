"""Collectors that crash, compete, or outlive their spool's state or the cluster's nodes."""

import signal
import time

from harness.collection import open_collector, wait_for_seen_packets, write_input
from harness.processes import TIMEOUT_SECONDS
from known_issues.expected_failures import check_promise, expect_failure
from known_issues.test_input_recognition import wait_for_loss_count
from system.test_collector_faults import PCAP_HEADER, make_capture, make_valid_headers
from system.test_spool_recovery import HDR_PIPE


@expect_failure("only a spool records that a collector of a pipe has crashed")
def test_crash_on_a_pipe_without_a_spool_is_a_loss(cluster):
    start_seconds = int(time.time()) + 3600  # Recent timestamps identify a running capture.
    with open_collector(cluster, "-") as collector:
        write_input(collector, make_capture(start_seconds, 100))
        wait_for_seen_packets(cluster, 100)
        cluster.kill_node(0)
        write_input(collector, make_capture(start_seconds + 1, 100).removeprefix(PCAP_HEADER))
    cluster.restart_node(0)

    with open_collector(cluster, "-") as collector:
        collector.communicate(make_capture(start_seconds + 2, 100), timeout=TIMEOUT_SECONDS)

    check_promise(wait_for_loss_count(cluster, 200) > 0, "no loss is stated")


@expect_failure("the next leader does not know a session without a record", strict=False)
def test_older_collector_does_not_fence_an_idle_newer_one_after_a_failover(cluster):
    cluster.kill_node(0)
    with open_collector(cluster, *HDR_PIPE, first_message=b"retrying") as older:
        older.send_signal(signal.SIGSTOP)
        cluster.restart_node(0)
        with open_collector(cluster, *HDR_PIPE) as newer:
            cluster.kill_node(0)
            cluster.restart_node(0)
            older.send_signal(signal.SIGCONT)
            older.communicate(make_valid_headers(5).tobytes(), timeout=TIMEOUT_SECONDS)

            _, messages = newer.communicate(
                make_valid_headers(7).tobytes(), timeout=TIMEOUT_SECONDS)

    check_promise(newer.returncode == 0, messages)
