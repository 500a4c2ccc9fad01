"""Sockets and pipes of samples that begin during an outage."""

import json
import signal
import time

import pytest
from harness.collection import (
    is_pipe_empty, open_collector, run_collect, wait_for_seen_packets, write_input)
from harness.processes import TIMEOUT_SECONDS, wait_until
from system.collector_files.test_directory_listings import make_udp_record
from system.sampling.test_piped_samples import (
    IPFIX_OPTIONS, TEMPLATE_SET, check_counts, collect_pipe_during_outage, collect_stream,
    make_ipfix_message, make_ipfix_sample, make_ipfix_set, make_running_captures, wait_for_counts)
from system.collector_files.test_rotated_files import FILE_HEADER, cluster, directory  # noqa: F401
from system.sampling.test_sample_command_boundaries import make_port_datagrams
from system.sampling.test_sample_exporter_state import write_loopback_capture
from system.sampling.test_sample_rotations import make_sflow_datagrams
from system.sampling.test_sampled_captures import RATE, read_counts, write_capture
from system.collector_streams.test_socket_restarts import (  # noqa: F401
    STATE_MESSAGE, collect_datagrams, make_data_messages, open_listener)

RUN_ENDS = [24, 36, 48]  # The valid packets after each run of make_run_datagrams().


@pytest.mark.parametrize("missing_count", [0, 10])
def test_gap_before_a_buffered_pipe_is_a_loss(
        cluster, directory, tmp_path, missing_count):  # noqa: F811
    captures = make_running_captures(range(20 - missing_count), range(20, 30))
    check_counts(cluster, directory, IPFIX_OPTIONS, captures[0], 20 - missing_count)
    collect_pipe_during_outage(cluster, tmp_path / "spool", captures[1])

    run_collect(cluster, "--spool-dir", tmp_path / "spool", "--input-format=hdr", "-", input="")

    assert read_counts(cluster, 30 - missing_count)[2:] == [missing_count, 0]


@pytest.mark.parametrize("sequence, next_sequence, lost_count", [
    (10, 11, 0), (15, 16, 5), (10, 16, 5)], ids=["no_gap", "gap_before", "gap_after"])
def test_gaps_around_a_killed_socket_are_measured(
        cluster, directory, open_listener, sequence, next_sequence, lost_count):  # noqa: F811
    spool_directory = directory.parent / "spool"
    options = ["--input-format=sflow", "--spool-dir", spool_directory]
    run_collect(cluster, *options, write_loopback_capture(directory / "0.pcap", range(10), 0))
    cluster.kill_node(0)
    with open_listener(*options, first_message=b"retrying") as (_, send_datagrams):
        send_datagrams(make_sflow_datagrams([sequence]))
        wait_until(lambda: list(spool_directory.glob("*.records")))
    cluster.restart_node(0)

    run_collect(cluster, *options, write_loopback_capture(
        directory / "1.pcap", range(next_sequence, next_sequence + 9),
        int(time.time()) + 1 - 1_700_000_000))

    # The killed collector may have read further datagrams.
    assert read_counts(cluster, 20) == [20, RATE, lost_count, 1]


@pytest.mark.parametrize("missing_count", [0, 5])
def test_capture_after_a_buffered_pipe_keeps_the_templates_and_states_a_gap(
        cluster, directory, tmp_path, missing_count):  # noqa: F811
    first_second = int(time.time()) + 3600 - 1_700_000_000
    paths = [write_capture(directory / f"{index}.pcap", [
        make_ipfix_message(sequence, TEMPLATE_SET * (index < 2) + make_ipfix_sample(sequence))
        for sequence in range(begin, begin + 10)], first_second + index)
        for index, begin in enumerate([0, 10, 20 + missing_count])]
    options = [*IPFIX_OPTIONS, "--spool-dir", tmp_path / "spool"]
    run_collect(cluster, *options, paths[0])
    collect_pipe_during_outage(cluster, tmp_path / "spool", paths[1].read_bytes())

    run_collect(cluster, *options, paths[2])

    valid_count, _, *losses = read_counts(cluster, 21)
    assert (valid_count, losses) == (30, [missing_count, 0])


@pytest.mark.parametrize("missing_count", [0, 5])
@pytest.mark.parametrize("input_kind", ["socket", "pipe", "pipe_without_spool"])
def test_collector_that_outlasts_the_outage_states_a_gap_before_its_input(
        cluster, directory, open_listener, input_kind, missing_count):  # noqa: F811
    options = ["--input-format=sflow"]
    if input_kind != "pipe_without_spool":
        options += ["--spool-dir", directory.parent / "spool"]
    second = int(time.time()) - 1_700_000_000
    run_collect(cluster, *options, write_loopback_capture(
        directory / "0.pcap", range(10 - missing_count), second - 5))
    cluster.kill_node(0)

    if input_kind == "socket":
        with open_listener(*options, first_message=b"retrying") as (collector, send_datagrams):
            send_datagrams(make_sflow_datagrams(range(10, 20)))
            wait_until(lambda: list(directory.parent.glob("spool/*.records")))
            # The timeout that follows SIGTERM must not include the restart.
            collector.send_signal(signal.SIGSTOP)
            cluster.restart_node(0)
            collector.terminate()
            collector.send_signal(signal.SIGCONT)
            collector.wait(TIMEOUT_SECONDS)
    else:
        with open_collector(cluster, *options, "-", first_message=b"retrying") as collector:
            content = write_loopback_capture(
                directory / "1.pcap", range(10, 20), second).read_bytes()
            # The second read shows that the collector has begun the pipe without a session.
            for chunk in (content[:-1], content[-1:]):
                write_input(collector, chunk)
                wait_until(lambda: is_pipe_empty(collector.stdin))
            collector.stdin.close()
            cluster.restart_node(0)
            assert collector.wait(TIMEOUT_SECONDS) == 0
    run_collect(cluster, *options, write_loopback_capture(
        directory / "2.pcap", range(20, 30), int(time.time()) + 1 - 1_700_000_000))

    assert read_counts(cluster, 30 - missing_count)[2:] == [missing_count, 0]


def make_run_datagrams(input_format, run):
    """The later runs need the state of run 0."""
    if input_format == "ipfix":
        sequences = range(1 + [0, *RUN_ENDS][run], 1 + RUN_ENDS[run])
        return [STATE_MESSAGE] * (run == 0) + make_data_messages(sequences)
    # The default direction needs two ingress samples of a port.
    return make_port_datagrams(0, 1, 12) * (run == 0) + make_port_datagrams(run + 1, 1, 12)


def spool_datagrams(open_listener, datagrams, options):  # noqa: F811
    with open_listener(*options, first_message=b"retrying") as (collector, send_datagrams):
        send_datagrams(datagrams)
        collector.terminate()
        assert collector.wait(TIMEOUT_SECONDS) == 1


def deliver_spool(cluster, spool_directory):  # noqa: F811
    """Returns the feed's counts once they include the spool."""
    result = run_collect(
        cluster, "--spool-dir", spool_directory, "--input-format=hdr", "-", input="")
    wait_for_seen_packets(cluster, json.loads(result.stdout)["next_sequence"])
    return wait_for_counts(cluster, 1)


@pytest.mark.parametrize("input_format", ["ipfix", "sflow"])
def test_socket_in_an_outage_continues_a_command_without_its_spool(
        cluster, open_listener, tmp_path, input_format):  # noqa: F811
    options = ["--input-format", input_format]
    rate = collect_datagrams(
        cluster, open_listener, make_run_datagrams(input_format, 0), *options)[1]
    cluster.kill_node(0)

    spool_datagrams(open_listener, make_run_datagrams(input_format, 1),
                    [*options, "--spool-dir", tmp_path / "spool"])

    assert not any(bytes([127, 0, 0, 1]) in path.read_bytes()
                   for path in (tmp_path / "spool").iterdir())
    cluster.restart_node(0)
    assert deliver_spool(cluster, tmp_path / "spool") == [RUN_ENDS[1], 0, 0]
    assert read_counts(cluster, 1)[1] == rate


@pytest.mark.parametrize("input_format", ["ipfix", "sflow"])
def test_socket_uses_the_state_of_a_socket_that_lay_within_an_outage(
        cluster, open_listener, tmp_path, input_format):  # noqa: F811
    options = ["--input-format", input_format, "--spool-dir", tmp_path / "spool"]
    cluster.kill_node(0)
    spool_datagrams(open_listener, make_run_datagrams(input_format, 0), options)
    cluster.restart_node(0)

    counts = collect_datagrams(
        cluster, open_listener, make_run_datagrams(input_format, 1), *options)

    assert (counts[0], *counts[2:]) == (RUN_ENDS[1], 0, 0)


def test_socket_in_an_outage_applies_no_template_to_a_restarted_exporter(
        cluster, open_listener, tmp_path):  # noqa: F811
    options = ["--input-format=ipfix", "--spool-dir", tmp_path / "spool"]
    collect_datagrams(cluster, open_listener, make_run_datagrams("ipfix", 0), *options)
    cluster.kill_node(0)

    spool_datagrams(open_listener, [make_ipfix_message(2, make_ipfix_sample(99))], options)

    cluster.restart_node(0)
    assert deliver_spool(cluster, tmp_path / "spool") == [RUN_ENDS[0], 0, 1]


@pytest.mark.parametrize("copy_mode", [None, "file", "pipe"])
@pytest.mark.parametrize("input_format", ["ipfix", "sflow"])
def test_pipe_in_an_outage_continues_a_command_without_its_spool(
        cluster, directory, tmp_path, input_format, copy_mode):  # noqa: F811
    spool_directory = tmp_path / "spool"
    options = ["--input-format", input_format, "--spool-dir", spool_directory]
    second = int(time.time()) + 3600 - 1_700_000_000
    runs = [make_run_datagrams(input_format, run) for run in range(3)]
    run_collect(cluster, *options[:2], write_capture(directory / "0.pcap", runs[0], second))

    collect_pipe_during_outage(cluster, spool_directory, write_capture(
        directory / "1.pcap", runs[1], second + 1).read_bytes(), options[:2])
    path = write_capture(directory / "1.pcap", runs[1] + runs[2], second + 1)
    if copy_mode == "file":
        run_collect(cluster, *options, path)
    elif copy_mode == "pipe":
        collect_stream(cluster, path, "pipe", *options)

    assert deliver_spool(cluster, spool_directory) == [RUN_ENDS[2 if copy_mode else 1], 0, 0]


def get_first_index():
    """Returns a make_udp_record() index whose timestamp identifies a running capture."""
    return (int(time.time()) + 3600 - 1_700_000_000) * 1000


@pytest.mark.parametrize("is_second_input", [False, True])
def test_copy_of_a_spooled_pipe_counts_once(cluster, directory, is_second_input):  # noqa: F811
    first_index = get_first_index()

    def make_capture(sequences):
        """Exporter 2 repeats its template 5 messages after exporter 1."""
        return FILE_HEADER + b"".join(make_udp_record(
            first_index + 2 * sequence + sender, make_ipfix_message(
                sequence, TEMPLATE_SET * (sequence in (0, 15 + 5 * sender))
                + make_ipfix_sample(sequence, sender), sequence), sender)
            for sequence in sequences for sender in (1, 2))

    spool_directory = directory.parent / "spool"
    (directory / "0.pcap").write_bytes(make_capture(range(10)))
    run_collect(cluster, *IPFIX_OPTIONS, directory)
    collect_pipe_during_outage(cluster, spool_directory, make_capture(range(10, 30)))
    (directory / "1.pcap").write_bytes(make_capture(range(10, 50)))

    run_collect(cluster, *IPFIX_OPTIONS, "--spool-dir", spool_directory,
                directory if is_second_input else directory / "1.pcap")

    assert wait_for_counts(cluster, 100) == [100, 0, 0]


PIPES_AND_COPIES = [("file", 0, 20), ("pipe", 20, 23), ("pipe", 40, 43), ("file", 20, 40),
                    ("file", 40, 80), ("file", 80, 100)]
FOUR_PIPES_AND_COPIES = [
    ("file", 0, 20), ("pipe", 20, 23), ("pipe", 40, 50), ("file", 20, 40), ("file", 40, 60),
    ("pipe", 60, 63), ("pipe", 80, 100), ("file", 60, 80), ("file", 80, 100)]


def collect_pipes_and_copies(cluster, directory, exporters, inputs):  # noqa: F811
    """Each of `exporters` is (sender, first step, template period), and each of `inputs` is
    ("file" or "pipe", begin step, end step).

    The pipes are delivered before the next file. The gaps between them, and their records that
    precede a template, are stated as lost then. A later copy adds the samples of those gaps.
    """
    first_index, spool_directory = get_first_index(), directory.parent / "spool"
    for kind, begin, end in inputs:
        content = FILE_HEADER + b"".join(make_udp_record(
            first_index + 4 * step + index, make_ipfix_message(
                step - first_step, TEMPLATE_SET * ((step - first_step) % period == 0)
                + make_ipfix_sample(step, sender), step), sender)
            for step in range(begin, end)
            for index, (sender, first_step, period) in enumerate(exporters) if step >= first_step)
        if kind == "pipe":
            collect_pipe_during_outage(cluster, spool_directory, content)
        else:
            path = directory / f"{begin}.pcap"
            path.write_bytes(content)
            run_collect(cluster, *IPFIX_OPTIONS, "--spool-dir", spool_directory, path)

    return deliver_spool(cluster, spool_directory)


@pytest.mark.parametrize("exporters, inputs, expected_counts", [
    ([(1, 0, 15), (2, 30, 15)],
     [("file", 0, 20), ("pipe", 20, 40), ("pipe", 40, 60), ("file", 20, 40), ("file", 40, 60),
      ("file", 40, 80), ("file", 40, 80), ("file", 40, 90), ("file", 90, 100)], [170, 0, 0]),
    ([(1, 0, 1000), (2, 30, 1000)], PIPES_AND_COPIES, [167, 17, 3]),
    ([(2, 30, 1000), (1, 0, 1000)], PIPES_AND_COPIES, [167, 17, 3]),
    ([(1, 0, 7), (3, 27, 33), (2, 64, 33)], FOUR_PIPES_AND_COPIES, [182, 68, 10]),
    ([(2, 54, 7), (1, 0, 33)],
     [("file", 0, 40), ("pipe", 40, 60), ("pipe", 60, 80), ("file", 40, 60), ("file", 60, 80),
      ("file", 80, 100)], [146, 0, 0]),
], ids=["growing_copy", "one_template", "new_exporter_first", "two_new_exporters", "complete"])
def test_copies_of_several_spooled_pipes_count_once(
        cluster, directory, exporters, inputs, expected_counts):  # noqa: F811
    assert collect_pipes_and_copies(cluster, directory, exporters, inputs) == expected_counts


def test_rate_change_in_a_spooled_pipe_applies_to_the_next_input(cluster, directory):  # noqa: F811
    first_index, spool_directory = get_first_index(), directory.parent / "spool"
    rates = {0: 100, 20: 100, 30: 1000, 90: 1000}  # By the step that has the options record.

    def make_message(step):
        sets = TEMPLATE_SET * (step % 10 == 0)
        if step in rates:
            sets += (make_ipfix_set(3, ">7H", 257, 2, 1, 149, 4, 34, 4)
                     + make_ipfix_set(257, ">II", 1, rates[step]))
        sequence = step + sum(options_step < step for options_step in rates)
        return make_ipfix_message(sequence, sets + make_ipfix_sample(step), step)

    def make_capture(begin, end):
        return FILE_HEADER + b"".join(
            make_udp_record(first_index + step, make_message(step)) for step in range(begin, end))

    def collect_steps(begin, end):
        path = directory / f"{begin}.pcap"
        path.write_bytes(make_capture(begin, end))
        run_collect(cluster, "--input-format=ipfix", "--spool-dir", spool_directory, path)

    collect_steps(0, 20)
    collect_pipe_during_outage(
        cluster, spool_directory, make_capture(20, 40), ["--input-format=ipfix"])
    collect_steps(40, 100)

    # The feed's rate is 100.
    assert deliver_spool(cluster, spool_directory) == [30 + 70 * 10, 0, 0]


@pytest.mark.parametrize("has_outage", [False, True])
def test_pipe_that_crashes_before_its_first_template_loses_no_record(
        cluster, directory, has_outage):  # noqa: F811
    spool_directory = directory.parent / "spool"
    options = [*IPFIX_OPTIONS, "--spool-dir", spool_directory]
    captures = make_running_captures(range(10), range(10, 20))
    check_counts(cluster, directory, options, captures[0], 10)
    if has_outage:
        cluster.kill_node(0)
    with open_collector(cluster, *options, "-",
                        first_message=b"retrying" if has_outage else b"collecting") as collector:
        write_input(collector, captures[1])
        if has_outage:
            wait_until(lambda: list(spool_directory.glob("*.records")))
        else:
            wait_for_counts(cluster, 20)
    if has_outage:
        cluster.restart_node(0)

    # The killed collector may have read further records.
    assert deliver_spool(cluster, spool_directory) == [20, 0, 1]
