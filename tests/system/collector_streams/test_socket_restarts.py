"""Sockets and buffered pipes that continue the exporters of an earlier command."""

import contextlib
import functools
import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.collection import open_collector, run_collect, wait_for_seen_packets, write_input
from harness.processes import TIMEOUT_SECONDS, wait_until
from harness.sflow import find_free_udp_port
from system.collector_streams.test_collector_faults import make_capture
from system.sampling.test_piped_samples import (
    IPFIX_OPTIONS, TEMPLATE_SET, collect_spooled_pipe, make_ipfix_message, make_ipfix_sample,
    make_ipfix_set, make_running_captures, wait_for_counts)
from system.collector_files.test_rotated_files import FILE_HEADER, cluster, directory  # noqa: F401
from system.sampling.test_sample_command_boundaries import make_port_datagrams
from system.sampling.test_sample_exporter_state import write_loopback_capture
from system.sampling.test_sample_rotations import make_sflow_datagrams
from system.sampling.test_sampled_captures import read_counts

# The templates, and an options record with the rate 7.
STATE_MESSAGE = make_ipfix_message(0, TEMPLATE_SET + make_ipfix_set(
    3, ">7H", 257, 2, 1, 149, 4, 34, 4) + make_ipfix_set(257, ">II", 1, 7))


@pytest.fixture
def open_listener(cluster):  # noqa: F811
    """Each listener yields its collector, and a function that sends from the same source port."""

    @contextlib.contextmanager
    def open_socket_collector(*options, port=None, **arguments):
        address = ("127.0.0.1", port or find_free_udp_port())

        def send_datagrams(datagrams):
            for datagram in datagrams:
                sender.sendto(datagram, address)

        with open_collector(cluster, "--format=json", *options, f"udp://:{address[1]}",
                            **arguments) as collector:
            yield collector, send_datagrams

    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.bind(("127.0.0.1", 0))
        yield open_socket_collector


def collect_datagrams(cluster, open_listener, datagrams, *options):  # noqa: F811
    """Returns the feed's counts once they include all headers of the command."""
    with open_listener(*options) as (collector, send_datagrams):
        send_datagrams(datagrams)
        collector.terminate()
        report, messages = collector.communicate(timeout=TIMEOUT_SECONDS)
    assert collector.returncode == 0, messages
    wait_for_seen_packets(cluster, json.loads(report)["next_sequence"])
    return read_counts(cluster, 1)


def make_data_messages(sequences):
    return [make_ipfix_message(sequence, make_ipfix_sample(sequence)) for sequence in sequences]


@pytest.mark.parametrize("missing_count", [0, 5])
def test_restarted_socket_keeps_ipfix_templates_and_rates(
        cluster, open_listener, missing_count):  # noqa: F811
    for run in range(3):
        begin = 1 + run * (10 + missing_count)
        messages = [STATE_MESSAGE] * (run == 0) + make_data_messages(range(begin, begin + 10))

        counts = collect_datagrams(cluster, open_listener, messages, "--input-format=ipfix")

        assert counts == [10 * run + 10, 7, run * missing_count, 0]


def test_socket_applies_no_stored_template_to_a_restarted_exporter(
        cluster, open_listener):  # noqa: F811
    for run, messages in enumerate([[STATE_MESSAGE, *make_data_messages(range(1, 11))],
                                    [make_ipfix_message(2, make_ipfix_sample(99))]]):
        counts = collect_datagrams(cluster, open_listener, messages, "--input-format=ipfix")

        assert counts == [10, 7, 0, run]


def test_restarted_socket_counts_both_sflow_directions_once(cluster, open_listener):  # noqa: F811
    for run in range(3):
        counts = collect_datagrams(cluster, open_listener, make_port_datagrams(run, 1, 24))

    assert (counts[0], *counts[2:]) == (3 * 24, 0, 0)


@pytest.mark.parametrize("missing_count", [0, 10])
def test_gap_between_a_capture_and_a_socket_is_a_loss(
        cluster, directory, open_listener, missing_count):  # noqa: F811
    run_collect(cluster, "--input-format=sflow",
                write_loopback_capture(directory / "0.pcap", range(10), 0))
    indexes = [index + missing_count for index in (11, 10, *range(12, 20))]

    counts = collect_datagrams(cluster, open_listener, make_sflow_datagrams(indexes))

    assert (counts[0], *counts[2:]) == (20, missing_count, 0)


def test_socket_continues_the_templates_of_spooled_frames(
        cluster, open_listener, tmp_path):  # noqa: F811
    options = ["--input-format=ipfix", "--spool-dir", tmp_path / "spool"]
    # Another port would discard datagrams within 750 ms of the killed collector's last one.
    open_listener = functools.partial(open_listener, port=find_free_udp_port())
    with open_listener(*options) as (_, send_datagrams):
        cluster.kill_node(0)
        send_datagrams([STATE_MESSAGE, *make_data_messages([1])])
        wait_until(lambda: list((tmp_path / "spool").glob("*.group")))
    cluster.restart_node(0)

    counts = collect_datagrams(cluster, open_listener, make_data_messages(range(5, 15)), *options)

    assert counts == [11, 7, 0, 1]


def test_pipe_continues_the_templates_and_sequence_of_spooled_frames(
        cluster, tmp_path):  # noqa: F811
    spool_directory = tmp_path / "spool"
    captures = make_running_captures(range(5), range(5, 10), range(13, 19))
    with open_collector(cluster, *IPFIX_OPTIONS, "--spool-dir", spool_directory, "-") as collector:
        write_input(collector, captures[0])
        wait_for_counts(cluster, 5)
        wait_until(lambda: list(spool_directory.glob("*.open")))
        cluster.kill_node(0)
        write_input(collector, captures[1][len(FILE_HEADER):])
        collector.stdin.close()
        wait_until(lambda: list(spool_directory.glob("*.closed")))
    cluster.restart_node(0)

    collect_spooled_pipe(cluster, spool_directory, captures[2])

    assert wait_for_counts(cluster, 16) == [16, 3, 0]


def test_gap_before_a_socket_that_began_during_an_outage_is_a_loss(
        cluster, directory, open_listener, tmp_path):  # noqa: F811
    run_collect(cluster, "--input-format=sflow",
                write_loopback_capture(directory / "0.pcap", range(10), 0))
    cluster.kill_node(0)
    with open_listener("--spool-dir", tmp_path / "spool", first_message=b"retrying") as (_, send):
        send(make_sflow_datagrams(range(20, 100)))
        wait_until(lambda: list((tmp_path / "spool").glob("*.records")))
        cluster.restart_node(0)
        wait_for_counts(cluster, 90)
        send(make_sflow_datagrams([100]))

        assert wait_for_counts(cluster, 91) == [91, 10, 0]


def test_socket_that_begins_during_an_outage_keeps_the_sampling_rate(
        cluster, open_listener, tmp_path):  # noqa: F811
    spool_directory = tmp_path / "spool"
    options = ["--input-format=ipfix", "--spool-dir", spool_directory]
    with open_listener(*options, "--ipfix-sampling-rate=10") as (collector, send):
        send([make_ipfix_message(0, TEMPLATE_SET + make_ipfix_sample(0))])
        wait_for_counts(cluster, 1)
        collector.terminate()
        assert collector.wait(TIMEOUT_SECONDS) == 0
    cluster.kill_node(0)

    with open_listener(
            *options, "--ipfix-sampling-rate=100", first_message=b"retrying") as (_, send):
        send([make_ipfix_message(1, TEMPLATE_SET + make_ipfix_sample(1))])
        wait_until(lambda: list(spool_directory.glob("*.records")))
        cluster.restart_node(0)

        assert read_counts(cluster, 2)[:2] == [11, 10]


def test_pipe_is_read_during_an_outage_that_precedes_its_first_packet(cluster):  # noqa: F811
    content = make_capture(int(time.time()) + 3600, 100_000)
    with ThreadPoolExecutor() as pool, open_collector(cluster, "-") as collector:
        cluster.kill_node(0)
        pool.submit(write_input, collector, content).result(TIMEOUT_SECONDS)
        cluster.restart_node(0)

        assert wait_for_counts(cluster, 100_000) == [100_000, 0, 0]


@pytest.mark.parametrize("missing_count", [0, 10])
def test_gap_before_a_pipe_that_outlasts_an_outage_is_a_loss(
        cluster, directory, tmp_path, missing_count):  # noqa: F811
    captures = make_running_captures(range(20 - missing_count), range(20, 100), [100])
    (directory / "0.pcap").write_bytes(captures[0])
    run_collect(cluster, *IPFIX_OPTIONS, directory)
    cluster.kill_node(0)
    with open_collector(cluster, *IPFIX_OPTIONS, "--spool-dir", tmp_path / "spool", "-",
                        first_message=b"retrying") as collector:
        write_input(collector, captures[1])
        wait_until(lambda: list((tmp_path / "spool").glob("*.records")))
        cluster.restart_node(0)
        wait_for_counts(cluster, 100 - missing_count)
        write_input(collector, captures[2][len(FILE_HEADER):])

        assert wait_for_counts(cluster, 101 - missing_count)[1:] == [missing_count, 0]
