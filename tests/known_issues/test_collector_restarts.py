"""Collectors of a pipe that crash."""

import time

from harness.collection import open_collector, wait_for_seen_packets, write_input
from harness.processes import TIMEOUT_SECONDS
from known_issues.expected_failures import check_promise, expect_failure
from known_issues.test_input_recognition import wait_for_loss_count
from system.test_collector_faults import make_capture
from system.test_spool_recovery import HDR_PIPE, HEADER


@expect_failure("a .hdr pipe does not show whether its successor repeats the missing headers")
def test_crash_on_a_hdr_pipe_is_a_loss(cluster):
    with open_collector(cluster, *HDR_PIPE) as collector:
        write_input(collector, HEADER * 100)
        wait_for_seen_packets(cluster, 100)
        cluster.kill_node(0)
        write_input(collector, HEADER * 100)
    cluster.restart_node(0)

    with open_collector(cluster, *HDR_PIPE) as collector:
        collector.communicate(HEADER * 100, timeout=TIMEOUT_SECONDS)

    check_promise(wait_for_loss_count(cluster, 200) > 0, "no loss is stated")


@expect_failure("without a spool, only a committed frame records a running capture")
def test_crash_before_the_first_acknowledgement_is_a_loss(cluster):
    start_seconds = int(time.time()) + 3600  # Recent timestamps identify a running capture.
    cluster.kill_node(0)
    with open_collector(cluster, "-", first_message=b"retrying") as collector:
        write_input(collector, make_capture(start_seconds, 100))
    cluster.restart_node(0)

    with open_collector(cluster, "-") as collector:
        collector.communicate(make_capture(start_seconds + 2, 100), timeout=TIMEOUT_SECONDS)

    check_promise(wait_for_loss_count(cluster, 100) > 0, "no loss is stated")
