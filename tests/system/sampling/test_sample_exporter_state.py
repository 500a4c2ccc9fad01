"""The state of sFlow and IPFIX exporters passes from one command to the next."""

import struct
import time

import pytest
from harness.collection import open_collector, query_whole_feed, run_collect
from harness.processes import TIMEOUT_SECONDS, wait_until
from system.collector_files.test_rotated_files import cluster, directory  # noqa: F401
from system.sampling.test_sample_and_segment_counts import (
    collect_from_socket, make_ingress_datagram)
from system.sampling.test_sample_continuation import collect_sflow_capture
from system.sampling.test_sample_rotations import (
    collect_ipfix, make_periodic_messages, make_sflow_datagrams, write_rotated_file)
from system.sampling.test_sampled_captures import (
    RATE, make_ip_packet, make_ipfix_message, make_ipfix_messages, read_counts, write_capture)

LOOPBACK_SENDER = (0x7F000001, 1)


def test_deleted_sflow_capture_between_two_others_is_no_loss(cluster, directory):  # noqa: F811
    datagrams = make_sflow_datagrams(range(75))
    for index in (0, 1):
        write_rotated_file(directory, datagrams, index)
    run_collect(cluster, "--input-format=sflow", directory)
    (directory / "1.pcap").unlink()
    write_rotated_file(directory, datagrams, 2)

    run_collect(cluster, "--input-format=sflow", directory)

    assert read_counts(cluster, 75) == [75, RATE, 0, 0]


def test_records_that_a_deleted_capture_released_count_once(cluster, directory):  # noqa: F811
    messages = make_periodic_messages(template_interval=1, options_offset=30)
    for index in (0, 1):
        write_rotated_file(directory, messages, index)
    collect_ipfix(cluster, directory)
    (directory / "1.pcap").unlink()
    collect_ipfix(cluster, directory)
    write_rotated_file(directory, messages, 2)

    collect_ipfix(cluster, directory)

    assert read_counts(cluster, 75) == [75, RATE, 0, 0]


def test_capture_of_only_options_between_two_commands_is_no_loss(cluster, directory):  # noqa: F811
    options = [make_ipfix_message(index, (257, struct.pack(">I", RATE))) for index in (10, 11)]
    for second, messages in enumerate(
            [make_ipfix_messages(range(10)), options, make_ipfix_messages(range(12, 20))]):
        for _ in range(2):
            collect_ipfix(cluster, write_capture(directory / f"{second}.pcap", messages, second))

    assert read_counts(cluster, 17) == [17, RATE, 0, 0]
    # One skipped header carries the snapshot with the options.
    assert cluster.api.get_status()["feeds"][0]["seen_packets"] == 18


def test_first_capture_of_only_templates_and_options_is_stored(cluster, directory):  # noqa: F811
    for second, indexes in enumerate([range(1), range(1, 10)]):
        collect_ipfix(cluster, write_capture(directory / f"{second}.pcap",
                                             make_ipfix_messages(indexes), second))

    assert read_counts(cluster, 9) == [9, RATE, 0, 0]
    assert query_whole_feed(cluster, 10)["represented_packets"] == 9 * RATE


@pytest.mark.parametrize("template_interval, valid_count", [(40, 50), (1, 40)],
                         ids=["template", "rate"])
def test_ipfix_records_count_after_the_file_with_their_state_is_deleted(
        cluster, directory, template_interval, valid_count):  # noqa: F811
    messages = make_periodic_messages(template_interval)[:valid_count]
    write_rotated_file(directory, messages, 0)
    collect_ipfix(cluster, directory)
    (directory / "0.pcap").unlink()
    write_rotated_file(directory, messages, 1)

    collect_ipfix(cluster, directory)

    assert read_counts(cluster, valid_count) == [valid_count, RATE, 0, 0]


@pytest.mark.parametrize("sequence, second", [(0, 1), (500, 3600)], ids=["restart", "long_gap"])
def test_stored_rate_does_not_apply_after_a_discontinuity(
        cluster, directory, sequence, second):  # noqa: F811
    collect_ipfix(cluster, write_capture(directory / "0.pcap", make_ipfix_messages(range(10))))
    message = make_ipfix_message(sequence, (2, struct.pack(">4H", 256, 1, 313, 20)),
                                 (256, make_ip_packet(1)))

    result = collect_ipfix(cluster, write_capture(directory / "1.pcap", [message], second),
                           check=False)

    assert result.returncode != 0 and "--ipfix-sampling-rate" in result.stderr
    assert read_counts(cluster, 9) == [9, RATE, 0, 0]


def test_increase_of_drops_between_commands_is_a_loss_with_two_samplers(
        cluster, directory):  # noqa: F811
    for second in range(2):
        collect_sflow_capture(cluster, directory, second, [
            make_ingress_datagram(index, index // 2, drop_count=index % 2 * 50 + 7 * second)
            for index in range(10 * second, 10 * second + 10)])

    assert read_counts(cluster, 20) == [20, RATE, 14, 0]


@pytest.mark.parametrize("missing_count", [0, 3], ids=["without_gap", "with_gap"])
@pytest.mark.parametrize("command_count", [1, 2])
def test_increase_of_drops_at_a_sequence_skip_is_stated_in_full(
        cluster, directory, command_count, missing_count):  # noqa: F811
    paths = [
        write_capture(directory / "0.pcap", [
            make_ingress_datagram(index, index) for index in range(10)]),
        write_capture(directory / "1.pcap", [
            make_ingress_datagram(index + missing_count, index + 3, drop_count=10)
            for index in range(10, 20)], 1)]
    for inputs in [paths] if command_count == 1 else [paths[:1], paths[1:]]:
        run_collect(cluster, "--input-format=sflow", *inputs)

    assert read_counts(cluster, 20) == [20, RATE, 10 + missing_count, 0]


def follow_directory(cluster, directory, valid_count):  # noqa: F811
    with open_collector(cluster, "--input-format=sflow", "--follow", directory) as collector:
        read_counts(cluster, valid_count)
        collector.terminate()
        collector.communicate(timeout=TIMEOUT_SECONDS)


def test_pause_after_a_deleted_capture_is_no_loss_if_the_sequence_continues(
        cluster, directory):  # noqa: F811
    datagrams = make_sflow_datagrams(range(50))
    write_rotated_file(directory, datagrams, 0)
    follow_directory(cluster, directory, 25)
    (directory / "0.pcap").unlink()
    write_rotated_file(directory, datagrams, 1)

    follow_directory(cluster, directory, 50)

    assert read_counts(cluster, 50) == [50, RATE, 0, 0]


def test_gap_that_a_capture_without_samples_closes_is_in_samples(cluster, directory):  # noqa: F811
    datagrams = make_sflow_datagrams(index for index in range(26) if index != 20)
    write_rotated_file(directory, datagrams, 0)
    follow_directory(cluster, directory, 25)
    write_rotated_file(directory, [*datagrams, struct.pack(">7I", 5, 1, 1, 0, 26, 26, 0)], 1)

    run_collect(cluster, "--input-format=sflow", directory)

    wait_until(lambda: read_counts(cluster, 25)[2] != 0)
    assert read_counts(cluster, 25) == [25, RATE, 1, 0]


def write_loopback_capture(path, indexes, second):
    """Its exporter is that of collect_from_socket()."""
    return write_capture(path, make_sflow_datagrams(indexes), second, LOOPBACK_SENDER)


@pytest.mark.parametrize("missing_count", [0, 10])
def test_gap_between_a_socket_and_a_capture_is_a_loss(
        cluster, directory, missing_count):  # noqa: F811
    collect_from_socket(cluster, make_sflow_datagrams(range(10)), 10)
    next_second = int(time.time()) + 1 - 1_700_000_000
    run_collect(cluster, "--input-format=sflow", write_loopback_capture(
        directory / "0.pcap", range(10 + missing_count, 20 + missing_count), next_second))

    assert read_counts(cluster, 20) == [20, RATE, missing_count, 0]


def test_socket_samples_between_the_captures_of_one_command_are_no_loss(
        cluster, directory):  # noqa: F811
    collect_from_socket(cluster, make_sflow_datagrams(range(25, 50)), 25)
    paths = [write_loopback_capture(directory / "0.pcap", range(25), 0),
             write_loopback_capture(directory / "2.pcap", range(50, 75), 2)]

    run_collect(cluster, "--input-format=sflow", *paths)

    assert read_counts(cluster, 75) == [75, RATE, 0, 0]


def test_socket_samples_between_two_commands_are_no_loss(cluster, directory):  # noqa: F811
    run_collect(cluster, "--input-format=sflow",
                write_loopback_capture(directory / "0.pcap", range(10), 0))
    collect_from_socket(cluster, make_sflow_datagrams(range(10, 20)), 20)

    run_collect(cluster, "--input-format=sflow",
                write_loopback_capture(directory / "1.pcap", range(20, 30), 1))

    assert read_counts(cluster, 30) == [30, RATE, 0, 0]
