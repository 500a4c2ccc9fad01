"""The sFlow and IPFIX counts at the boundary between the captures of two commands."""

import signal
import struct
import time

import pytest
from harness.collection import open_collector, run_collect
from harness.processes import TIMEOUT_SECONDS
from system.collector_files.test_decoding_changes import SECOND_RELEASE_BINARY
from system.collector_files.test_repeated_inputs import upgrade_from_first_release
from system.collector_files.test_rotated_files import cluster, directory  # noqa: F401
from system.sampling.test_sample_and_segment_counts import (
    collect_from_socket, make_ingress_datagram)
from system.sampling.test_sample_continuation import replace_port
from system.sampling.test_sample_exporter_state import LOOPBACK_SENDER
from system.sampling.test_sample_rotations import make_sflow_datagrams, write_rotated_file
from system.sampling.test_sampled_captures import (
    RATE, make_ip_packet, make_ipfix_message, make_ipfix_messages, read_counts, write_capture)

with_formats = pytest.mark.parametrize("input_format", ["sflow", "ipfix"])
needs_second_release = pytest.mark.skipif(
    not SECOND_RELEASE_BINARY.exists(), reason=f"needs {SECOND_RELEASE_BINARY}")


def make_datagrams(input_format, indexes):
    """Datagram 0 has no sample, and each later one has one."""
    if input_format == "ipfix":
        return make_ipfix_messages(indexes)
    return [make_ingress_datagram(index, index) if index else struct.pack(">7I", 5, 1, 1, *[0] * 4)
            for index in indexes]


def collect_separately(cluster, directory, input_format, captures,  # noqa: F811
                       seconds=range(100), options=()):
    for second, datagrams in zip(seconds, captures):
        run_collect(cluster, f"--input-format={input_format}", *options,
                    write_capture(directory / f"{second}.pcap", datagrams, second))


def interrupt_follower(cluster, directory, input_format, valid_count,  # noqa: F811
                       signal_number=signal.SIGTERM):
    with open_collector(
            cluster, f"--input-format={input_format}", "--follow", directory) as collector:
        read_counts(cluster, valid_count)
        collector.send_signal(signal_number)
        collector.communicate(timeout=TIMEOUT_SECONDS)


@with_formats
@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL], ids=["term", "kill"])
def test_gap_that_a_follower_left_open_is_stated_once(
        cluster, directory, input_format, signal_number):  # noqa: F811
    datagrams = make_datagrams(input_format, [*range(20), *range(30, 200)])
    write_rotated_file(directory, datagrams, 0)
    interrupt_follower(cluster, directory, input_format, 24, signal_number)
    write_rotated_file(directory, datagrams, 1)

    run_collect(cluster, f"--input-format={input_format}", directory / "1.pcap")

    assert read_counts(cluster, 49) == [49, RATE, 10, 0]
    run_collect(cluster, f"--input-format={input_format}", directory / "0.pcap")
    write_rotated_file(directory, datagrams, 2)
    run_collect(cluster, f"--input-format={input_format}", directory)
    assert read_counts(cluster, 74) == [74, RATE, 10, 0]


@pytest.mark.parametrize("commands", [
    "0;2", "0 2", "0;1 2", "0 1;2", "1 0;2", "--replay 0;2", "--replay 2;0"])
def test_gap_that_a_follower_left_open_is_stated_once_after_other_captures(
        cluster, directory, commands):  # noqa: F811
    datagrams = make_sflow_datagrams([*range(40), *range(50, 200)])
    write_rotated_file(directory, datagrams, 1)
    interrupt_follower(cluster, directory, "sflow", 25)
    for index in (0, 2, 3, 4):
        write_rotated_file(directory, datagrams, index)

    def run_commands(text):
        for command in text.split(";"):
            run_collect(cluster, "--input-format=sflow", *(
                directory / f"{word}.pcap" if word.isdigit() else word for word in command.split()))

    run_commands(commands + ";3")
    assert read_counts(cluster, 100) == [100, RATE, 10, 0]
    run_commands("1;4")
    assert read_counts(cluster, 125) == [125, RATE, 10, 0]


@with_formats
def test_leading_duplicate_is_no_loss_after_a_restart_of_a_follower(
        cluster, directory, input_format):  # noqa: F811
    datagrams = make_datagrams(input_format, range(20))
    for second, indexes in enumerate([range(10), range(9, 20)]):
        path = write_capture(
            directory / f"{second}.pcap", [datagrams[index] for index in indexes], second)
        interrupt_follower(cluster, directory, input_format, indexes[-1])
        path.unlink()

    assert read_counts(cluster, 19) == [19, RATE, 0, 0]


def test_follower_uses_stored_templates_for_a_growing_file(cluster, directory):  # noqa: F811
    messages = make_ipfix_messages(range(75))
    messages[25] = make_ipfix_message(25, (257, struct.pack(">I", RATE)))
    collect_separately(cluster, directory, "ipfix", [messages[:25]])
    (directory / "0.pcap").unlink()

    for index, valid_count in [(1, 48), (2, 73)]:
        write_rotated_file(directory, messages, index)
        interrupt_follower(cluster, directory, "ipfix", valid_count)
        assert read_counts(cluster, valid_count) == [valid_count, RATE, 0, 0]


@pytest.mark.parametrize("is_appended", [False, True], ids=["own_file", "appended"])
def test_template_without_a_later_record_replaces_the_stored_one(
        cluster, directory, is_appended):  # noqa: F811
    first = make_ipfix_messages(range(10))
    template = make_ipfix_message(10, (2, struct.pack(">6H", 256, 2, 82, 20, 313, 20)))
    records = [make_ipfix_message(index, (256, make_ip_packet(0) + make_ip_packet(index)))
               for index in range(10, 20)]

    collect_separately(cluster, directory, "ipfix",
                       [first, first * is_appended + [template], records], [0, 1 - is_appended, 2])

    assert read_counts(cluster, 19) == [19, RATE, 0, 0]


def make_port_datagrams(capture_index, agent_count, port_count):
    """Returns one ingress and one independent egress sample of each input port."""
    datagrams = []
    for agent in range(agent_count):
        for offset in range(2 * port_count):
            index = 2 * port_count * capture_index + offset
            is_egress, input_port = offset // port_count, offset % port_count + 1
            output_port = input_port % port_count + 1
            datagrams.append(struct.pack(
                ">23I", 5, 1, agent, 0, index + 1, index, 1, 1, 76, 2 * capture_index + is_egress,
                output_port if is_egress else input_port, RATE, 0, 0, input_port, output_port,
                1, 1, 36, 11, 20, 0, 20) + make_ip_packet(index))
    return datagrams


def collect_port_captures(cluster, directory, agent_count, port_count,  # noqa: F811
                          options=(), unknown_loss_count=0):
    """Returns the valid packets of five captures, less the number of ingress samples."""
    collect_separately(cluster, directory, "sflow", [
        make_port_datagrams(index, agent_count, port_count) for index in range(5)],
        options=options)
    ingress_count = 5 * agent_count * port_count
    valid_count, _, *losses = read_counts(cluster, ingress_count)
    assert losses == [0, unknown_loss_count]
    return valid_count - ingress_count


@pytest.mark.parametrize("agent_count, port_count, options, unknown_loss_count", [
    (2, 48, [], 0), (40, 96, [], 1), (40, 96, ["--sflow-exclude-ports=none"], 0), (1, 1000, [], 0),
    (1, 12000, [], 0)])
def test_both_sflow_directions_count_once_across_commands(
        cluster, directory, agent_count, port_count, options, unknown_loss_count):  # noqa: F811
    """Agent 0 has the sender's address, like agent 1, so only a third one may be linked."""
    assert collect_port_captures(
        cluster, directory, agent_count, port_count, options, unknown_loss_count) == 0


@with_formats
@pytest.mark.parametrize("indexes, lost_count", [([9, 11, 12], 1), ([11, 9, 12], 1), ([9, 13], 3)],
                         ids=["first", "second", "with_gap"])
def test_late_datagram_of_the_previous_command_opens_no_gap(
        cluster, directory, input_format, indexes, lost_count):  # noqa: F811
    collect_separately(cluster, directory, input_format, [
        make_datagrams(input_format, part) for part in ([*range(9), 10], indexes)])

    # The first command has ended without datagram 9, and has stated it as lost.
    assert read_counts(cluster, 9 + len(indexes)) == [9 + len(indexes), RATE, lost_count, 0]


@with_formats
def test_duplicate_of_the_previous_command_counts_once(
        cluster, directory, input_format):  # noqa: F811
    collect_separately(cluster, directory, input_format, [
        make_datagrams(input_format, part) for part in (range(10), range(8, 20))])

    assert read_counts(cluster, 19) == [19, RATE, 0, 0]


@with_formats
@pytest.mark.parametrize("missing_count", [0, 3])
@pytest.mark.parametrize("last_second", [60, 110])
def test_capture_after_a_backward_clock_step_is_no_loss(
        cluster, directory, input_format, missing_count, last_second):  # noqa: F811
    parts = [range(10), range(10, 20), range(20 + missing_count, 30 + missing_count)]

    collect_separately(cluster, directory, input_format,
                       [make_datagrams(input_format, part) for part in parts],
                       [100, 50, last_second])

    assert read_counts(cluster, 29) == [29, RATE, missing_count, 0]


@with_formats
def test_order_of_two_relays_is_no_loss(cluster, directory, input_format):  # noqa: F811
    for second, addresses in enumerate([(5, 6), (6, 5), (5, 6)]):
        indexes = sorted(2 * [*range(10 * second, 10 * second + 10)])
        run_collect(cluster, f"--input-format={input_format}", write_capture(
            directory / f"{second}.pcap", make_datagrams(input_format, indexes), second,
            [(address, 1) for address in addresses] * 10))

    assert read_counts(cluster, 29) == [29, RATE, 0, 0]


def test_socket_samples_of_a_quiet_source_are_no_loss(cluster, directory):  # noqa: F811
    def make_quiet_datagram(index, sample_sequence):
        return replace_port(make_ingress_datagram(index, sample_sequence), 7)

    def collect_capture(second, datagrams):
        run_collect(cluster, "--input-format=sflow", write_capture(
            directory / f"{second}.pcap", datagrams, second, LOOPBACK_SENDER))

    collect_capture(0, [make_quiet_datagram(1, 1)])
    collect_from_socket(cluster, [make_quiet_datagram(index, index) for index in range(2, 20)], 19)
    second = int(time.time()) + 1 - 1_700_000_000
    collect_capture(second, make_sflow_datagrams([20]))
    collect_capture(second + 1, [make_ingress_datagram(22, 21), make_quiet_datagram(23, 21)])

    assert read_counts(cluster, 22) == [22, RATE, 1, 0]


def upgrade_after_collection(start_cluster, monkeypatch, directory):  # noqa: F811
    return upgrade_from_first_release(
        start_cluster, monkeypatch,
        lambda old_cluster: run_collect(old_cluster, "--input-format=sflow", directory),
        SECOND_RELEASE_BINARY)


@needs_second_release
def test_deleted_capture_of_release_0_2_0_is_no_loss(
        start_cluster, monkeypatch, directory):  # noqa: F811
    datagrams = make_sflow_datagrams(range(75))
    for index in (0, 1):
        write_rotated_file(directory, datagrams, index)
    upgraded_cluster = upgrade_after_collection(start_cluster, monkeypatch, directory)
    (directory / "1.pcap").unlink()
    write_rotated_file(directory, datagrams, 2)

    run_collect(upgraded_cluster, "--input-format=sflow", directory)

    assert read_counts(upgraded_cluster, 75) == [75, RATE, 0, 0]


@needs_second_release
@pytest.mark.parametrize("first_count", [22, 25], ids=["grown", "complete"])
def test_gap_that_release_0_2_0_stated_is_not_stated_again(
        start_cluster, monkeypatch, directory, first_count):  # noqa: F811
    datagrams = make_sflow_datagrams([*range(20), *range(30, 70), *range(71, 99)])
    write_rotated_file(directory, datagrams, 0, first_count)
    upgraded_cluster = upgrade_after_collection(start_cluster, monkeypatch, directory)

    for index, lost_count in enumerate([10, 10, 11]):
        write_rotated_file(directory, datagrams, index)
        run_collect(upgraded_cluster, "--input-format=sflow", directory)
        valid_count = 25 * (index + 1)
        assert read_counts(upgraded_cluster, valid_count) == [valid_count, RATE, lost_count, 0]


def test_gaps_that_two_followers_left_open_are_both_losses(cluster, directory):  # noqa: F811
    datagrams = make_sflow_datagrams([*range(20), *range(25, 40), *range(50, 100)])
    for index, valid_count in [(1, 25), (0, 50)]:
        write_rotated_file(directory, datagrams, index)
        interrupt_follower(cluster, directory, "sflow", valid_count)
        (directory / f"{index}.pcap").unlink()
    collect_separately(cluster, directory, "sflow", [datagrams[50:75]], [2])

    counts = read_counts(cluster, 75)
    assert counts[2] == 15, counts

    for index in (0, 1):
        write_rotated_file(directory, datagrams, index)
    run_collect(cluster, "--input-format=sflow", directory)
    collect_separately(cluster, directory, "sflow", [datagrams[75:]], [3])
    assert read_counts(cluster, 85) == [85, RATE, 15, 0]
