"""The unobserved time of a feed that changes from a pcap pipe to .hdr pipes."""

import time

from harness.collection import open_collector, write_input
from harness.processes import TIMEOUT_SECONDS
from harness.streams import (
    HDR_PIPE, collect_pipe, get_unobserved_seconds, make_capture, make_hdr_content, wait_for_totals)
from system.collector_streams.test_collector_handovers import cluster  # noqa: F401


def test_period_of_a_stopped_hdr_pipe_is_observed(cluster):  # noqa: F811
    """The bounds are measured times outside that period. The last pipe repeats no gap."""
    start_seconds = int(time.time()) - 1
    collect_pipe(cluster, make_capture(start_seconds, 1))
    launch_time = time.time()
    with open_collector(cluster, *HDR_PIPE) as collector:
        write_input(collector, make_hdr_content(10))
        wait_for_totals(cluster, 11)
        period_begin = time.time()
        time.sleep(2)  # The duration of the pipe.
        period_end = time.time()
        write_input(collector, make_hdr_content(10))
        wait_for_totals(cluster, 21)
        collector.terminate()
        collector.wait(TIMEOUT_SECONDS)

    last_launch_time = time.time()
    with open_collector(cluster, *HDR_PIPE) as collector:
        collector.communicate(make_hdr_content(7), timeout=TIMEOUT_SECONDS)
    wait_for_totals(cluster, 28)
    gap_seconds = get_unobserved_seconds(cluster)
    assert launch_time - start_seconds <= gap_seconds
    assert gap_seconds <= time.time() - start_seconds - (period_end - period_begin)

    collect_pipe(cluster, make_capture(start_seconds + 3600, 1))
    wait_for_totals(cluster, 29)
    last_gap_seconds = get_unobserved_seconds(cluster) - gap_seconds
    assert start_seconds + 3600 - time.time() <= last_gap_seconds
    assert last_gap_seconds <= start_seconds + 3600 - last_launch_time


def test_period_of_a_hdr_pipe_whose_writer_exits_is_observed(cluster):  # noqa: F811
    """The bounds are measured times inside and outside that period."""
    start_seconds = int(time.time()) - 1
    collect_pipe(cluster, make_capture(start_seconds, 1))
    launch_time = time.time()
    with open_collector(cluster, *HDR_PIPE) as collector:
        write_input(collector, make_hdr_content(10))
        wait_for_totals(cluster, 11)
        period_begin = time.time()
        time.sleep(0.5)  # The duration of the pipe.
        period_end = time.time()
        collector.communicate(make_hdr_content(10), timeout=TIMEOUT_SECONDS)
    exit_time = time.time()

    collect_pipe(cluster, make_capture(start_seconds + 3600, 1))

    wait_for_totals(cluster, 22)
    assert (3600 - (exit_time - launch_time) <= get_unobserved_seconds(cluster)
            <= 3600 - (period_end - period_begin))
