"""Handovers that discard packets which the feed lacks, with a stated loss."""

import json
import time

from harness.collection import open_collector, write_input
from harness.other_hosts import use_clock_offset, use_other_host
from harness.processes import TIMEOUT_SECONDS, wait_until
from harness.streams import (
    HDR_PIPE, PCAP_HEADER, collect_pipe, crash_during_session, deliver_spool, make_hdr_content)
from known_issues.expected_failures import check_promise, expect_failure
from known_issues.feed_counts import stop_collector, wait_for_feed_counts, wait_for_summary_counts
from system.collector_streams.test_repeated_handover_packets import (
    get_start_microseconds, make_packet, make_records)


def check_no_discard(counts, expected_count):
    assert counts["valid_packets"] <= expected_count
    assert (counts["valid_packets"] == expected_count or counts["unknown_losses"]
            or counts["lost_packets"])
    check_promise(counts["valid_packets"] == expected_count, counts)


@expect_failure("another host can receive each packet up to 750 ms later")
def test_move_of_a_pipe_to_another_host_discards_no_new_packet(cluster, tmp_path):
    start = get_start_microseconds()
    collect_pipe(cluster, PCAP_HEADER + make_records(range(10_000), start))

    with use_other_host(tmp_path):
        summary = collect_pipe(cluster, PCAP_HEADER + make_records(range(10_000, 30_000), start))

    check_no_discard(wait_for_summary_counts(cluster, summary), 30_000)


@expect_failure("without distinct packets, the difference of two paths cannot be measured")
def test_replacement_of_a_running_follower_discards_no_new_packet(cluster, tmp_path):
    """Both captures have a flood of one link. The second begins 1 s before the first ends."""
    start = get_start_microseconds()
    for name, indexes, delay in ("first", range(20_000), 0), ("second", range(10_000, 40_000), 50):
        (tmp_path / name).mkdir()
        (tmp_path / name / "0.pcap").write_bytes(
            PCAP_HEADER + make_records(indexes, start + delay, lambda _: make_packet(0)))
    with open_collector(cluster, "--follow", tmp_path / "first"):
        wait_for_feed_counts(cluster, 20_000)

        with open_collector(cluster, "--format=json", "--follow", tmp_path / "second") as follower:
            wait_for_feed_counts(cluster, 30_000)
            counts = stop_collector(cluster, follower)

    check_no_discard(counts, 40_000)


@expect_failure("the repeated packets equal those of a capture on a longer path", strict=False)
def test_traffic_that_repeats_after_a_restart_is_not_discarded(cluster):
    """The link has the last 3,000 packets again, as when a test load is replayed.

    The comparison ends early if the pipe's writer is delayed for 1.2 s.
    """
    start = get_start_microseconds()
    collect_pipe(cluster, PCAP_HEADER + make_records(range(20_000), start))

    summary = collect_pipe(
        cluster, PCAP_HEADER + make_records(range(17_000, 40_000), start + 400_000))

    check_no_discard(wait_for_summary_counts(cluster, summary), 43_000)


@expect_failure("two hosts' times are compared through the clocks of two leaders", strict=False)
def test_clock_skew_of_two_leaders_discards_no_packet_of_an_outage(cluster, tmp_path):
    """Fails only if the second collector starts within 3 s of the first one's packet."""
    with open_collector(cluster, "-") as collector:
        start = time.time_ns() // 1000
        collector.communicate(PCAP_HEADER + make_records([0], start), timeout=TIMEOUT_SECONDS)
    wait_for_feed_counts(cluster, 1)
    cluster.kill_node(0)

    with use_other_host(tmp_path), open_collector(
            cluster, "--format=json", "-", first_message=b"retrying") as successor:
        wait_until(lambda: time.time() > start / 10**6 + 3.1)
        write_input(successor, PCAP_HEADER + make_records(range(1, 101), start + 3 * 10**6))
        with use_clock_offset(tmp_path) as control:
            control.clock_offset_seconds = -3
            cluster.restart_node(0)
        output, messages = successor.communicate(timeout=TIMEOUT_SECONDS)

    assert successor.returncode == 0, messages
    check_no_discard(wait_for_summary_counts(cluster, json.loads(output)), 101)


@expect_failure("a spooled frame has no order of packets by which to divide it between windows")
def test_spooled_packets_survive_another_writer(cluster, tmp_path):
    spool_directory = tmp_path / "spool"
    crash_during_session(cluster, spool_directory, make_hdr_content(100), [make_hdr_content(1000)],
                         HDR_PIPE[0])
    other_count = 2**17 - 600
    collect_pipe(cluster, make_hdr_content(other_count), HDR_PIPE[0])

    summary = deliver_spool(cluster, spool_directory)

    check_no_discard(wait_for_summary_counts(cluster, summary), 1100 + other_count)
