"""Losses and unobserved time that a feed states although it has those packets."""

import struct
import time

import pytest
from harness.collection import open_collector, run_collect
from harness.processes import TIMEOUT_SECONDS
from harness.reference import make_headers
from harness.sflow import SflowAgent, find_free_udp_port
from harness.streams import PCAP_HEADER, deliver_spool, wait_for_spool_files
from known_issues.expected_failures import check_promise, expect_failure, expect_slow_failure
from known_issues.feed_counts import (
    wait_for_command_counts, wait_for_feed_counts, wait_for_summary_counts)
from system.collector_files.test_rotated_files import write_idle_file
from system.collector_streams.test_repeated_handover_packets import (
    get_start_microseconds, make_records)
from system.sampling.test_sample_command_boundaries import make_datagrams
from system.sampling.test_sample_continuation import replace_word
from system.sampling.test_sampled_captures import make_ipfix_message, write_capture
from system.sampling.test_samples_during_outages import (
    FOUR_PIPES_AND_COPIES, PIPES_AND_COPIES, collect_pipes_and_copies)
from system.sampling.test_sflow_repeated_traffic import make_two_switch_datagrams

EXPORT_TIME_OFFSET, SEQUENCE_OFFSET = 4, 8


def collect_captures(cluster, directory, input_format, captures_by_second):
    """Runs one command for each capture. Returns the feed's counts."""
    for second, datagrams in captures_by_second.items():
        result = run_collect(cluster, f"--input-format={input_format}",
                             write_capture(directory / f"{second}.pcap", datagrams, second))
    return wait_for_command_counts(cluster, result)


def check_no_loss(counts, valid_count):
    assert counts["valid_packets"] == valid_count
    check_promise(counts["lost_packets"] == counts["unknown_losses"] == 0, counts)


@expect_failure("a stated loss is never retracted")
def test_samples_that_a_later_command_finds_are_not_lost(cluster, directory):
    counts = collect_captures(cluster, directory, "sflow", {
        second: make_datagrams("sflow", range(1 + 10 * second, 11 + 10 * second))
        for second in (0, 2, 1)})

    check_no_loss(counts, 30)


@expect_slow_failure("the gaps between spooled pipes are stated before their copies fill them")
@pytest.mark.parametrize("exporters, inputs, sample_count", [
    ([(1, 0, 1000), (2, 30, 1000)], PIPES_AND_COPIES, 170),
    ([(1, 0, 7), (3, 27, 33), (2, 64, 33)], FOUR_PIPES_AND_COPIES, 209),
], ids=["two_pipes", "four_pipes"])
def test_lost_packets_do_not_exceed_the_missing_samples(
        cluster, directory, exporters, inputs, sample_count):
    valid_count, lost_count, _ = collect_pipes_and_copies(cluster, directory, exporters, inputs)

    check_promise(valid_count + lost_count <= sample_count, (valid_count, lost_count))


@expect_failure("a further agent may be linked to an earlier one")
def test_unconnected_sflow_agents_are_no_loss(cluster, directory):
    counts = collect_captures(cluster, directory, "sflow", {
        0: make_two_switch_datagrams(range(50), first_shared_index=50)})

    check_no_loss(counts, 100)


@expect_failure("the second agent and the refusal are stated before the option is known")
def test_spool_of_two_switches_is_no_loss_with_the_option(cluster, open_listener, tmp_path):
    spool_directory = tmp_path / "spool"
    datagrams = make_two_switch_datagrams(range(20), first_shared_index=5)
    cluster.kill_node(0)
    with open_listener("--spool-dir", spool_directory, first_message=b"retrying") as (
            collector, send_datagrams):
        send_datagrams(datagrams[:10])
        chunk_count = len(wait_for_spool_files(spool_directory, "*.records"))
        send_datagrams(datagrams[10:])
        wait_for_spool_files(spool_directory, "*.records", chunk_count + 1)
        cluster.restart_node(0)
        _, messages = collector.communicate(timeout=TIMEOUT_SECONDS)
    assert collector.returncode == 1 and b"--sflow-exclude-ports" in messages

    summary = deliver_spool(cluster, spool_directory, "--sflow-exclude-ports=none")

    check_no_loss(wait_for_summary_counts(cluster, summary), 40)


@expect_failure("without the former run's start, the number 1 follows a lost first record")
def test_restart_of_an_ipfix_exporter_that_counts_from_1_is_no_loss(cluster, directory):
    def make_run(first_sequence, export_seconds):
        return [replace_word(replace_word(message, SEQUENCE_OFFSET, first_sequence + index),
                             EXPORT_TIME_OFFSET, export_seconds)
                for index, message in enumerate(make_datagrams("ipfix", range(11)))]

    counts = collect_captures(
        cluster, directory, "ipfix", {0: make_run(5000, 0) + make_run(1, 60)})

    check_no_loss(counts, 20)


@expect_failure("until the next message, a separate sequence number equals a restart")
def test_separately_numbered_options_at_the_end_of_a_command_are_no_loss(cluster, directory):
    options = make_ipfix_message(1, (3, struct.pack(">7H", 300, 2, 1, 149, 4, 34, 4)),
                                 (300, struct.pack(">II", 1, 100)))

    counts = collect_captures(cluster, directory, "ipfix", {
        0: [*make_datagrams("ipfix", range(101)), replace_word(options, EXPORT_TIME_OFFSET, 2)],
        1: [replace_word(message, EXPORT_TIME_OFFSET, 3)
            for message in make_datagrams("ipfix", range(101, 201))]})

    check_no_loss(counts, 200)


@expect_failure("each file with discarded packets is one unknown loss")
def test_handover_between_followers_is_at_most_one_loss(cluster, tmp_path):
    """The second capture has each packet 300 ms later, in files of 1 s."""
    start = get_start_microseconds()
    for name, file_count, delay in ("first", 3, 0), ("second", 4, 300_000):
        (tmp_path / name).mkdir()
        for number in range(file_count):
            indexes = range(10_000 * number, 10_000 * number + 10_000, 10)
            write_idle_file(tmp_path / name / f"{number}.pcap",
                            PCAP_HEADER + make_records(indexes, start + delay))
        with open_collector(cluster, "--follow", tmp_path / name):
            counts = wait_for_feed_counts(cluster, 3000 if name == "first" else 3001)

    assert counts["valid_packets"] <= 4000
    check_promise(counts["unknown_losses"] <= 1, counts)


@expect_failure("a collector records no pause of under 0.5 s before its stop", strict=False)
def test_gap_between_two_collectors_excludes_the_last_pause_of_the_first(cluster):
    """A host that delays the stop or the restart by 0.2 s hides the excess."""
    agent, port = SflowAgent(1), find_free_udp_port()
    with open_collector(cluster, f"udp://:{port}") as collector:
        agent.send_headers(port, make_headers(1, 10, invalid_share=0))
        time.sleep(0.3)  # The link is idle.
        stop_time = time.time()
        collector.terminate()
        assert collector.wait(TIMEOUT_SECONDS) == 0
    with open_collector(cluster, f"udp://:{port}"):
        max_gap_seconds = time.time() - stop_time
        agent.send_headers(port, make_headers(2, 10, invalid_share=0))
        counts = wait_for_feed_counts(cluster, 20)

    assert counts["valid_packets"] == 20
    check_promise(counts["unobserved_seconds"] <= max_gap_seconds, (max_gap_seconds, counts))
