"""Losses around a socket or pipe of samples that begins and ends during an outage."""

import signal
import time

import pytest
from harness.collection import open_collector, run_collect, write_input
from harness.processes import TIMEOUT_SECONDS, wait_until
from system.test_piped_archives import is_pipe_empty
from system.test_piped_samples import (
    IPFIX_OPTIONS, TEMPLATE_SET, check_counts, collect_pipe_during_outage, make_ipfix_message,
    make_ipfix_sample, make_running_captures)
from system.test_rotated_files import cluster, directory  # noqa: F401
from system.test_sample_exporter_state import write_loopback_capture
from system.test_sample_rotations import make_sflow_datagrams
from system.test_sampled_captures import read_counts, write_capture
from system.test_socket_restarts import open_listener  # noqa: F401


@pytest.mark.parametrize("missing_count", [0, 10])
def test_gap_before_a_buffered_pipe_is_a_loss(
        cluster, directory, tmp_path, missing_count):  # noqa: F811
    captures = make_running_captures(range(20 - missing_count), range(20, 30))
    check_counts(cluster, directory, IPFIX_OPTIONS, captures[0], 20 - missing_count)
    collect_pipe_during_outage(cluster, tmp_path / "spool", captures[1])

    run_collect(cluster, "--spool-dir", tmp_path / "spool", "--input-format=hdr", "-", input="")

    assert read_counts(cluster, 30 - missing_count)[2:] == [0, min(missing_count, 1)]


@pytest.mark.parametrize("sequence, next_sequence, loss_count", [
    (10, 11, 0), (15, 16, 1), (10, 16, 1)], ids=["no_gap", "gap_before", "gap_after"])
def test_only_gaps_around_a_spooled_socket_are_losses(
        cluster, directory, open_listener, sequence, next_sequence, loss_count):  # noqa: F811
    spool_directory = directory.parent / "spool"
    options = ["--input-format=sflow", "--spool-dir", spool_directory]
    run_collect(cluster, *options, write_loopback_capture(directory / "0.pcap", range(10), 0))
    cluster.kill_node(0)
    with open_listener(*options, first_message=b"retrying") as (_, send_datagrams):
        send_datagrams(make_sflow_datagrams([sequence]))
        wait_until(lambda: list(spool_directory.glob("*.group")))
    cluster.restart_node(0)

    run_collect(cluster, *options, write_loopback_capture(
        directory / "1.pcap", range(next_sequence, next_sequence + 9),
        int(time.time()) + 1 - 1_700_000_000))

    assert read_counts(cluster, 20)[2:] == [0, loss_count]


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
            wait_until(lambda: list(directory.parent.glob("spool/*.group")))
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

    assert read_counts(cluster, 30 - missing_count)[2:] == [0, min(missing_count, 1)]
