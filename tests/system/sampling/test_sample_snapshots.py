"""Commands that continue many exporters, templates or interrupted captures, or a clock step."""

import random
import struct

import pytest
from harness.collection import run_collect
from system.collector_files.test_rotated_files import FILE_HEADER, cluster, directory  # noqa: F401
from system.sampling.test_sample_and_segment_counts import make_ingress_datagram
from system.sampling.test_sample_command_boundaries import (
    collect_separately, interrupt_follower, make_datagrams)
from system.sampling.test_sample_continuation import (SOURCE_OFFSET, SUB_AGENT_OFFSET,
                                                      replace_port, replace_word)
from system.sampling.test_sample_rotations import make_sflow_datagrams, write_rotated_file
from system.sampling.test_sampled_captures import (
    RATE, make_ipfix_message, make_ipfix_messages, read_counts, write_capture)

DOMAIN_OFFSET = 12
UPTIME_OFFSET = 20


@pytest.mark.parametrize("exporter_count", [256, 600, 5000])
def test_gap_between_commands_is_measured_among_many_exporters(
        cluster, directory, exporter_count):  # noqa: F811
    first, later = make_sflow_datagrams([1, 10])

    collect_separately(cluster, directory, "sflow", [
        [replace_word(first, SUB_AGENT_OFFSET, index) for index in range(exporter_count)], [later]])

    assert read_counts(cluster, exporter_count + 1) == [exporter_count + 1, RATE, 8, 0]


def test_exporters_beyond_the_snapshot_size_are_a_loss(cluster, directory):  # noqa: F811
    first, later = make_sflow_datagrams([1, 10])

    collect_separately(cluster, directory, "sflow", [
        [replace_word(first, SUB_AGENT_OFFSET, index) for index in range(30_000)], [later]])

    assert read_counts(cluster, 30_001) == [30_001, RATE, 0, 1]


def test_increase_of_drops_is_a_loss_among_many_data_sources(cluster, directory):  # noqa: F811
    first = [replace_word(make_ingress_datagram(index, 0), SOURCE_OFFSET, 10 + index)
             for index in range(100)]
    second = [replace_word(make_ingress_datagram(100, 1, drop_count=5), SOURCE_OFFSET, 10)]

    collect_separately(cluster, directory, "sflow", [first, second])

    assert read_counts(cluster, 101) == [101, RATE, 5, 0]


@pytest.mark.parametrize("exporter_count, deletes_files", [(512, True), (600, False)])
def test_consecutive_captures_of_many_exporters_state_no_loss(
        cluster, directory, exporter_count, deletes_files):  # noqa: F811
    for index, datagram in enumerate(make_sflow_datagrams(range(3))):
        path = write_capture(directory / f"{index}.pcap", [
            replace_word(datagram, SUB_AGENT_OFFSET, sub_agent)
            for sub_agent in range(exporter_count)], index)
        run_collect(cluster, "--input-format=sflow", directory)
        if deletes_files:
            path.unlink()

    assert read_counts(cluster, 3 * exporter_count) == [3 * exporter_count, RATE, 0, 0]


@pytest.mark.parametrize("missing_count", [0, 5])
def test_gap_across_a_capture_of_many_other_data_sources_is_a_loss(
        cluster, directory, missing_count):  # noqa: F811
    others = [replace_port(replace_word(datagram, SUB_AGENT_OFFSET, 1), 10 + index)
              for index, datagram in enumerate(make_sflow_datagrams(range(100)))]

    collect_separately(cluster, directory, "sflow", [
        make_sflow_datagrams([1]), others, make_sflow_datagrams([2 + missing_count])])

    assert read_counts(cluster, 102) == [102, RATE, missing_count, 0]


def test_templates_of_300_ipfix_domains_are_stored(cluster, directory):  # noqa: F811
    collect_separately(cluster, directory, "ipfix", [
        [replace_word(message, DOMAIN_OFFSET, domain)
         for domain in range(300) for message in make_ipfix_messages(indexes)]
        for indexes in ([0, 1], [2])])

    assert read_counts(cluster, 301) == [600, RATE, 0, 0]


def test_incompressible_templates_are_stored(cluster, directory):  # noqa: F811
    generator = random.Random(1)
    captures = [[], []]
    for domain in range(256):
        template = struct.pack(">34H", 300, 16, *generator.choices(range(1000, 30000), k=32))
        first = [*make_ipfix_messages([0, 1]), make_ipfix_message(2, (2, template))]
        for capture, messages in zip(captures, [first, make_ipfix_messages([2])]):
            capture += [replace_word(message, DOMAIN_OFFSET, domain) for message in messages]

    collect_separately(cluster, directory, "ipfix", captures)

    assert read_counts(cluster, 257) == [512, RATE, 0, 0]


@pytest.mark.parametrize("captures, lost_count", [
    ([(100, 0, 900), (50, 20, 901), (60, 30, 911)], 10),
    ([(50, 10, 901), (100, 0, 900), (60, 20, 911)], 0),
    ([(100, 0, 10), (50, 20, 900)], 10),
    ([(100, 0, 950), (50, 20, 900)], 0),
], ids=["clock_step", "time_order", "short_uptime", "sequence_reset"])
def test_earlier_sflow_capture_follows_a_gap_if_its_sequence_and_uptime_are_later(
        cluster, directory, captures, lost_count):  # noqa: F811
    for second, sequence, uptime_seconds in 2 * captures:
        collect_separately(cluster, directory, "sflow", [[
            replace_word(datagram, UPTIME_OFFSET, 1000 * uptime_seconds)
            for datagram in make_sflow_datagrams(range(sequence, sequence + 10))]], [second])

    valid_count = 10 * len(captures)
    assert read_counts(cluster, valid_count) == [valid_count, RATE, lost_count, 0]


def write_uptime_capture(directory, indexes, second):  # noqa: F811
    """The uptime of the sFlow agent exceeds 900 s."""
    return write_capture(directory / f"{second}.pcap", [
        replace_word(datagram, UPTIME_OFFSET, 900_000 + index)
        for index, datagram in zip(indexes, make_sflow_datagrams(indexes))], second)


@pytest.mark.parametrize("follows", [False, True], ids=["listed", "followed"])
@pytest.mark.parametrize("first_index, second", [(10, 110), (0, 100), (10, 70)],
                         ids=["next_file", "grown_file", "two_steps"])
def test_gap_at_a_clock_step_that_a_pending_capture_fills_is_no_loss(
        cluster, directory, first_index, second, follows):  # noqa: F811
    write_uptime_capture(directory, range(10), 100)
    run_collect(cluster, "--input-format=sflow", directory)
    write_uptime_capture(directory, range(first_index, 20), second)
    write_uptime_capture(directory, range(20, 30), 50)

    if follows:
        interrupt_follower(cluster, directory, "sflow", 30)
    run_collect(cluster, "--input-format=sflow", directory)

    assert read_counts(cluster, 30) == [30, RATE, 0, 0]


@pytest.mark.parametrize("input_format", ["sflow", "ipfix"])
def test_gap_at_a_backward_clock_step_is_a_loss(cluster, directory, input_format):  # noqa: F811
    collect_separately(cluster, directory, input_format, [
        make_datagrams(input_format, part) for part in (range(10), range(20, 30))], [100, 50])

    assert read_counts(cluster, 19) == [19, RATE, 10, 0]


def test_gap_at_a_clock_step_before_a_pending_capture_is_a_loss(cluster, directory):  # noqa: F811
    for indexes, second in [(range(10), 100), (range(20, 30), 50)]:
        write_uptime_capture(directory, indexes, second)
        run_collect(cluster, "--input-format=sflow", directory)

    assert read_counts(cluster, 20) == [20, RATE, 10, 0]


def test_gap_at_a_clock_step_between_overlapping_captures_is_a_loss(
        cluster, directory):  # noqa: F811
    first_path = write_uptime_capture(directory, range(5), 100)
    suffix_path = write_uptime_capture(directory, range(5, 10), 120)
    first_path.write_bytes(first_path.read_bytes() + suffix_path.read_bytes()[len(FILE_HEADER):])
    suffix_path.unlink()
    write_uptime_capture(directory, range(20, 30), 110)

    run_collect(cluster, "--input-format=sflow", directory)

    assert read_counts(cluster, 20) == [20, RATE, 10, 0]


def test_follower_states_a_gap_at_a_clock_step(cluster, directory):  # noqa: F811
    path = write_uptime_capture(directory, range(10), 100)
    run_collect(cluster, "--input-format=sflow", directory)
    path.unlink()
    write_uptime_capture(directory, range(20, 30), 50)

    interrupt_follower(cluster, directory, "sflow", 20)
    run_collect(cluster, "--input-format=sflow", directory)

    assert read_counts(cluster, 20) == [20, RATE, 10, 0]


def test_gaps_that_three_followers_left_open_are_all_losses(cluster, directory):  # noqa: F811
    datagrams = make_sflow_datagrams([index for index in range(115) if index % 30 // 5 != 4])
    for index, valid_count in [(2, 25), (1, 50), (0, 75)]:
        write_rotated_file(directory, datagrams, index)
        interrupt_follower(cluster, directory, "sflow", valid_count)
        (directory / f"{index}.pcap").unlink()
    collect_separately(cluster, directory, "sflow", [datagrams[75:85]], [3])

    assert read_counts(cluster, 85)[2] == 15

    for index in range(3):
        write_rotated_file(directory, datagrams, index)
    run_collect(cluster, "--input-format=sflow", directory)
    collect_separately(cluster, directory, "sflow", [datagrams[85:90]], [4])
    assert read_counts(cluster, 90)[2] == 15
