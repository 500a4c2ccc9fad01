"""Pipes and sockets whose first packets arrive while the feed's leader does not answer."""

import contextlib
import re
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from compatibility.collected_inputs import make_ipfix_packet, make_sflow_packet, make_udp_packet
from harness.collection import open_collector, write_input
from harness.processes import TIMEOUT_SECONDS, wait_until
from harness.sflow import SflowAgent, find_free_udp_port
from harness.streams import (  # noqa: F401
    PCAP_HEADER, collect_pipe, crash_before_session, deliver_spool, interface, list_spool_files,
    make_capture, make_records, start_seconds, wait_for_spool_files, wait_for_totals,
    wait_until_read)
from known_issues.expected_failures import RUNS_SLOW_TESTS
from system.collector_streams.test_collector_faults import make_valid_headers
from system.collector_streams.test_collector_handovers import cluster  # noqa: F401
from system.security.test_delayed_admin_requests import pause_process

SESSION_CASES = pytest.mark.parametrize("has_session", [False, True])


def make_sample_capture(make_packet, indexes, seconds):
    return PCAP_HEADER + make_records(seconds, map(make_packet, indexes))


def make_datagram_capture(datagrams, seconds):
    """The sender is 127.0.0.1, so that a socket has the same exporter."""
    packets = (make_udp_packet(6343, datagram) for datagram in datagrams)
    return PCAP_HEADER + make_records(
        seconds, (packet[:12] + socket.inet_aton("127.0.0.1") + packet[16:] for packet in packets))


@contextlib.contextmanager
def open_collector_in_outage(cluster, has_session, *arguments):  # noqa: F811
    """Starts a collector, and stops the node before or after its session has opened."""
    if not has_session:
        cluster.kill_node(0)
    with open_collector(cluster, *arguments,
                        first_message=b"collecting" if has_session else b"retrying") as collector:
        if has_session:
            cluster.kill_node(0)
        yield collector


def collect_pipe_during_outage(cluster, has_session, content, *options):  # noqa: F811
    with ThreadPoolExecutor() as pool, open_collector_in_outage(
            cluster, has_session, *options, "-") as collector:
        pool.submit(write_input, collector, content).result(TIMEOUT_SECONDS)
        wait_until_read(collector.stdin)
        cluster.restart_node(0)
        _, messages = collector.communicate(timeout=TIMEOUT_SECONDS)
        assert collector.returncode == 0, messages


@SESSION_CASES
def test_repeated_pipe_resumes(cluster, start_seconds, has_session):  # noqa: F811
    collect_pipe(cluster, make_capture(start_seconds, 100))

    collect_pipe_during_outage(cluster, has_session, make_capture(start_seconds, 100_000))

    assert wait_for_totals(cluster, 100_000) == [100_000, 0, 0]


@SESSION_CASES
def test_ipfix_pipe_gets_the_stored_templates(cluster, start_seconds, has_session):  # noqa: F811
    collect_pipe(cluster, make_sample_capture(make_ipfix_packet, range(10), start_seconds),
                 "--input-format=ipfix")

    collect_pipe_during_outage(
        cluster, has_session,
        make_sample_capture(make_ipfix_packet, range(10, 30), start_seconds + 1),
        "--input-format=ipfix")

    assert wait_for_totals(cluster, 30) == [30, 0, 0]


@SESSION_CASES
def test_payloads_of_a_pipe_take_no_buffer(cluster, start_seconds, has_session):  # noqa: F811
    packet_size, packet_count = 1500, 100_000
    content = PCAP_HEADER + make_records(start_seconds, (
        struct.pack(">BxH8xII", 0x45, packet_size, index, 1).ljust(packet_size, b"\1")
        for index in range(packet_count)))

    collect_pipe_during_outage(cluster, has_session, content, "--buffer-size=8MiB")

    assert wait_for_totals(cluster, packet_count) == [packet_count, 0, 0]


@SESSION_CASES
@pytest.mark.parametrize("ending", ["close", "paused_terminate", pytest.param(
    "terminate",
    marks=pytest.mark.skipif(not RUNS_SLOW_TESTS, reason="needs TRAFMAT_SLOW_TESTS=1"))])
def test_pipe_that_ends_during_the_outage_is_delivered(
        cluster, start_seconds, has_session, ending):  # noqa: F811
    """Unless the collector is paused, the node must restart within its kShutdownTimeout."""
    with (ThreadPoolExecutor() as pool,
          open_collector_in_outage(cluster, has_session, "-") as collector):
        pool.submit(write_input, collector, make_capture(start_seconds, 100_000)).result(
            TIMEOUT_SECONDS)
        wait_until_read(collector.stdin)
        is_paused = ending == "paused_terminate"
        with pause_process(collector.pid) if is_paused else contextlib.nullcontext():
            (collector.stdin.close if ending == "close" else collector.terminate)()
            cluster.restart_node(0)
            wait_until(lambda: cluster.api.get_status()["healthy"])

        assert wait_for_totals(cluster, 100_000) == [100_000, 0, 0]


def test_progress_and_error_state_what_a_pipe_has_read(cluster, start_seconds):  # noqa: F811
    """The timeout exceeds the interval of the progress lines."""
    with open_collector_in_outage(cluster, False, "--timeout=15s", "-") as collector:
        write_input(collector, make_capture(start_seconds, 500_000))
        messages = collector.stderr.read()

    assert b"500000 pending" in messages
    assert b"500000 were read but not delivered" in messages


@SESSION_CASES
@pytest.mark.parametrize("missing_count", [0, 5])
@pytest.mark.parametrize("is_socket", [False, True])
def test_outage_hides_no_gap_in_the_samples(
        cluster, tmp_path, start_seconds, has_session, is_socket, missing_count):  # noqa: F811
    spool_directory, port = tmp_path / "spool", find_free_udp_port()
    agent = SflowAgent(1)
    datagrams = [agent.make_datagram(make_valid_headers(1)) for _ in range(20)]
    collect_pipe(cluster,
                 make_datagram_capture(datagrams[:10 - missing_count], int(time.time()) - 5),
                 "--input-format=sflow")
    with open_collector_in_outage(
            cluster, has_session, "--input-format=sflow", "--spool-dir", spool_directory,
            f"udp://:{port}" if is_socket else "-") as collector:
        if is_socket:
            with socket.socket(type=socket.SOCK_DGRAM) as sender:
                for datagram in datagrams[10:]:
                    sender.sendto(datagram, ("127.0.0.1", port))
        else:
            write_input(collector, make_datagram_capture(datagrams[10:], start_seconds))
        wait_for_spool_files(spool_directory, "*-*.*")
        cluster.restart_node(0)
        wait_for_totals(cluster, 20 - missing_count)
        collector.terminate()
        collector.wait(TIMEOUT_SECONDS)

    assert wait_for_totals(cluster, 20 - missing_count) == [20 - missing_count, missing_count, 0]


@pytest.mark.parametrize("missing_count", [0, 5])
@pytest.mark.parametrize("is_killed", [False, True])
def test_second_fault_hides_no_gap_before_a_pipe_within_an_outage(
        cluster, tmp_path, start_seconds, is_killed, missing_count):  # noqa: F811
    options = ["--input-format=sflow", "--spool-dir", tmp_path / "spool"]
    ranges = [range(10 - missing_count), range(10, 20), range(20, 30)]
    captures = [make_sample_capture(make_sflow_packet, indexes, start_seconds + index)
                for index, indexes in enumerate(ranges)]
    collect_pipe(cluster, captures[0], *options)
    with open_collector_in_outage(cluster, False, *options, "-") as collector:
        write_input(collector, captures[1])
        collector.stdin.close()
        wait_for_spool_files(tmp_path / "spool", "*.records")
        if not is_killed:
            cluster.restart_node(0)
            assert collector.wait(TIMEOUT_SECONDS) == 0
    if is_killed:
        cluster.restart_node(0)

    collect_pipe(cluster, captures[2], *options)

    assert wait_for_totals(cluster, 30 - missing_count) == [30 - missing_count, missing_count, 0]


@pytest.mark.parametrize("input_format", ["pcap", "sflow", "ipfix"])
def test_first_packets_of_a_pipe_are_spooled_without_the_feed(
        cluster, tmp_path, start_seconds, input_format):  # noqa: F811
    """Only the first capture has an IPFIX template."""
    make_packet = make_ipfix_packet if input_format == "ipfix" else make_sflow_packet
    option = f"--input-format={input_format}"
    collect_pipe(cluster, make_sample_capture(make_packet, range(10), start_seconds), option)
    content = make_sample_capture(make_packet, range(10, 20), start_seconds + 1)
    crash_before_session(cluster, tmp_path / "spool", [content], option)

    deliver_spool(cluster, tmp_path / "spool")

    assert wait_for_totals(cluster, 20) == [20, 0, 1]
    assert list_spool_files(tmp_path / "spool") == []


@SESSION_CASES
@pytest.mark.parametrize("input_kind", ["pipe", "socket", "interface"])
def test_stream_that_is_stopped_during_the_outage_is_no_loss(
        request, cluster, tmp_path, start_seconds, input_kind, has_session):  # noqa: F811
    port = find_free_udp_port()
    name, send_packets = (request.getfixturevalue("interface") if input_kind == "interface"
                          else ("-" if input_kind == "pipe" else f"udp://:{port}", None))
    with open_collector_in_outage(
            cluster, has_session, "--spool-dir", tmp_path / "spool", name) as collector:
        if input_kind == "pipe":
            write_input(collector, make_capture(start_seconds, 100))
            wait_until_read(collector.stdin)
        elif input_kind == "socket":
            SflowAgent(1).send_headers(port, make_valid_headers(100))
        else:
            send_packets(100)
        collector.terminate()
        assert b"are in the spool" in collector.stderr.read()
    cluster.restart_node(0)

    collect_pipe(cluster, make_capture(1000, 100), "--spool-dir", tmp_path / "spool")

    assert wait_for_totals(cluster, 200) == [200, 0, 0]
    assert list_spool_files(tmp_path / "spool") == []


def test_interface_beyond_its_buffer_is_counted_as_lost(interface, cluster):  # noqa: F811
    name, send_packets = interface
    sent_count = 0
    with open_collector_in_outage(cluster, False, "--buffer-size=1", name) as collector:
        for line in collector.stderr:
            if re.search(rb"undecoded records were lost", line):
                break
            for _ in range(10):
                send_packets(100)
                sent_count += 100
                time.sleep(0.3)
        cluster.restart_node(0)
        assert any(line.startswith(b"collecting") for line in collector.stderr)
        collector.terminate()
        assert collector.wait(TIMEOUT_SECONDS) == 0

    valid_count, lost_count, unknown_count = wait_for_totals(cluster, 0)
    assert lost_count > 0 and unknown_count == 0
    # The kernel adds a few IPv6 packets of its own.
    assert 0 <= valid_count + lost_count - sent_count < 20


def test_repeated_samples_beyond_one_frame_count_once(
        cluster, tmp_path, start_seconds):  # noqa: F811
    """One datagram yields 10 million headers, so its commit is divided."""
    content = make_datagram_capture(
        [SflowAgent(20_000).make_datagram(make_valid_headers(500))], start_seconds)
    options = ["--input-format=sflow", "--sampling-rate=1", "--spool-dir", tmp_path / "spool"]
    with open_collector_in_outage(cluster, True, *options, "-") as collector:
        write_input(collector, content)
        collector.stdin.close()
        wait_for_spool_files(tmp_path / "spool", "*.closed")
    cluster.restart_node(0)

    collect_pipe(cluster, content, *options)
    collect_pipe(cluster, make_capture(1000, 100))

    assert wait_for_totals(cluster, 10_000_100) == [10_000_100, 0, 0]
