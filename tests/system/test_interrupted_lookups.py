"""Pipes and sockets with a fault between two of their first requests to the feed's leader."""

import contextlib
import re
import signal
import socket
import time

import pytest
from harness.collection import open_collector, run_collect, write_input
from harness.processes import TIMEOUT_SECONDS, wait_until
from harness.rpc_proxy import RpcProxy
from system.test_collector_faults import PCAP_HEADER, make_capture
from system.test_collector_handovers import FENCED_OPTION, collect_pipe
from system.test_piped_archives import is_pipe_empty
from system.test_piped_samples import wait_for_counts
from system.test_rotated_files import cluster, directory, get_feed_status  # noqa: F401
from system.test_sample_exporter_state import write_loopback_capture
from system.test_sample_rotations import make_sflow_datagrams
from system.test_socket_restarts import open_listener  # noqa: F401

# OpenSessionRequest with includes_replaced_inputs, and with one or eight input_aliases.
CURSOR_LOOKUP_PATTERN = rb"\x1a\x08.{8}\x20\x01"
RESUMING_SESSION_PATTERN = rb"\x1a\x40.{64}\x20\x01"


def test_pipe_that_is_fenced_after_its_lookup_is_a_loss(cluster):  # noqa: F811
    seconds = int(time.time()) + 3600
    with (RpcProxy(cluster, RESUMING_SESSION_PATTERN) as proxy,
          open_collector(proxy, FENCED_OPTION, "-") as older):
        write_input(older, make_capture(seconds, 100))
        assert proxy.is_holding.wait(TIMEOUT_SECONDS)
        collect_pipe(cluster, make_capture(seconds + 10, 100))
        proxy.is_released.set()
        assert older.wait(TIMEOUT_SECONDS) == 3

    collect_pipe(cluster, make_capture(seconds + 20, 100))

    assert wait_for_counts(cluster, 200) == [200, 0, 1]


def test_socket_whose_first_datagram_finds_it_fenced_is_a_loss(
        cluster, open_listener):  # noqa: F811
    cluster.kill_node(0)
    with open_listener(FENCED_OPTION, first_message=b"retrying") as (older, send_datagrams):
        older.send_signal(signal.SIGSTOP)
        send_datagrams(make_sflow_datagrams(range(10)))
        cluster.restart_node(0)
        collect_pipe(cluster, PCAP_HEADER)
        older.send_signal(signal.SIGCONT)
        assert older.wait(TIMEOUT_SECONDS) == 3

    collect_pipe(cluster, make_capture(1000, 100))

    assert wait_for_counts(cluster, 100) == [100, 0, 1]


def test_progress_and_error_state_what_a_pipe_has_read_ahead(cluster):  # noqa: F811
    """The timeout exceeds the interval of the progress lines."""
    with open_collector(cluster, "--timeout=15s", "-") as collector:
        cluster.kill_node(0)
        write_input(collector, make_capture(int(time.time()) + 3600, 500_000))
        messages = collector.stderr.read()

    assert re.search(rb"[1-9]\d* pending, and [1-9]\d* undecoded bytes", messages), messages
    assert b"undecoded bytes of the pipe were discarded" in messages


def collect_first_samples(cluster, directory, missing_count):  # noqa: F811
    """Returns a running capture of the samples 10 to 19."""
    second = int(time.time()) - 1_700_000_000
    run_collect(cluster, "--input-format=sflow", write_loopback_capture(
        directory / "0.pcap", range(10 - missing_count), second - 5))
    return write_loopback_capture(directory / "1.pcap", range(10, 20), second + 3600).read_bytes()


@contextlib.contextmanager
def open_sample_collector(proxy, spool_directory, content, is_socket):
    """Yields the collector after sending it the samples of `content`."""
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        address = probe.getsockname()
    with open_collector(proxy, "--input-format=sflow", "--spool-dir", spool_directory,
                        f"udp://:{address[1]}" if is_socket else "-") as collector:
        if is_socket:
            with socket.socket(type=socket.SOCK_DGRAM) as sender:
                for datagram in make_sflow_datagrams(range(10, 20)):
                    sender.sendto(datagram, address)
        else:
            write_input(collector, content)
        yield collector


@pytest.mark.parametrize("missing_count", [0, 5])
@pytest.mark.parametrize("is_socket", [False, True])
def test_lookup_timeout_hides_no_gap(cluster, directory, is_socket, missing_count):  # noqa: F811
    content = collect_first_samples(cluster, directory, missing_count)
    with (RpcProxy(cluster, CURSOR_LOOKUP_PATTERN) as proxy,
          open_sample_collector(proxy, directory.parent / "spool", content, is_socket)):
        assert proxy.is_holding.wait(TIMEOUT_SECONDS)
        wait_until(lambda: list(directory.parent.glob("spool/*.group"))
                   or get_feed_status(cluster, 20 - missing_count))
        proxy.is_released.set()

        assert wait_for_counts(cluster, 20 - missing_count) == [
            20 - missing_count, 0, min(missing_count, 1)]


@pytest.mark.parametrize("missing_count", [0, 5])
@pytest.mark.parametrize("is_killed", [False, True])
def test_second_fault_hides_no_gap_before_a_pipe_within_an_outage(
        cluster, directory, is_killed, missing_count):  # noqa: F811
    content = collect_first_samples(cluster, directory, missing_count)
    spool_directory = directory.parent / "spool"
    options = ["--input-format=sflow", "--spool-dir", spool_directory]
    cluster.kill_node(0)
    with (RpcProxy(cluster, CURSOR_LOOKUP_PATTERN) as proxy,
          open_collector(proxy, *options, "-", first_message=b"retrying") as collector):
        write_input(collector, content)
        wait_until(lambda: is_pipe_empty(collector.stdin))
        wait_until(lambda: list(spool_directory.glob("*.running")))
        collector.stdin.close()
        wait_until(lambda: not list(spool_directory.glob("*.running")))
        cluster.restart_node(0)
        assert proxy.is_holding.wait(TIMEOUT_SECONDS)
        if not is_killed:
            time.sleep(3.5)  # Exceeds kCursorLookupTimeout.
            proxy.is_released.set()
            assert collector.wait(TIMEOUT_SECONDS) == 0

    run_collect(cluster, *options, write_loopback_capture(
        directory / "2.pcap", range(20, 30), int(time.time()) + 3601 - 1_700_000_000))

    assert wait_for_counts(cluster, 30 - missing_count) == [
        30 - missing_count, 0, min(missing_count, 1)]


def test_socket_requests_its_cursors_before_its_first_datagram(cluster):  # noqa: F811
    """In an outage, a lookup at the first datagram would delay the spool's first write."""
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        port = probe.getsockname()[1]
    with RpcProxy(cluster, CURSOR_LOOKUP_PATTERN) as proxy, open_collector(proxy, f"udp://:{port}"):
        assert proxy.is_holding.wait(TIMEOUT_SECONDS)
