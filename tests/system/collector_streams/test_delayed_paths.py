"""Handovers between collectors that receive the same packets at different times."""

import collections
import contextlib
import itertools
import socket
import struct
import time

import pytest
from harness.collection import open_collector, query_whole_feed, wait_for_seen_packets, write_input
from harness.processes import TIMEOUT_SECONDS
from harness.reference import make_headers
from harness.sflow import SflowAgent, find_free_udp_port
from harness.streams import (
    FENCED_OPTION, PCAP_HEADER, collect_pipe, deliver_spool, make_capture, make_ip_packet,
    open_tun_interface, wait_for_spool_files)
from known_issues.expected_failures import RUNS_SLOW_TESTS


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=1)


def make_record(seconds, source):
    packet = make_ip_packet(source)
    timestamp = divmod(round(seconds * 10**6), 10**6)
    return struct.pack("<4I", *timestamp, len(packet), len(packet)) + packet


def make_sflow_datagram(source):
    agent = SflowAgent(1)
    agent.datagram_count = agent.sample_count = source
    headers = make_headers(1, 1, invalid_share=0)
    headers[0] = (source, 1, 0)
    return agent.make_datagram(headers)


def make_ipfix_datagram(source):
    """Each has the template, and one record."""
    sets = [(2, struct.pack(">4H", 256, 1, 313, 20)), (256, make_ip_packet(source))]
    body = b"".join(struct.pack(">HH", set_id, 4 + len(data)) + data for set_id, data in sets)
    export_seconds = 1_700_000_000 + source // 200
    return struct.pack(">HHIII", 10, 16 + len(body), export_seconds, source, 1) + body


@contextlib.contextmanager
def open_path(cluster, kind):
    """Yields a new collector at once, and a function that sends it a packet from a source."""
    with contextlib.ExitStack() as stack:
        options = ["--input-format=ipfix", "--ipfix-sampling-rate=1"] * (kind == "ipfix")
        if kind == "interface":
            name, send_packet = stack.enter_context(open_tun_interface())
        elif kind in ("sflow", "ipfix"):
            sender = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            port = find_free_udp_port()
            name = f"udp://:{port}"
            make_datagram = make_sflow_datagram if kind == "sflow" else make_ipfix_datagram

            def send_packet(source):
                sender.sendto(make_datagram(source), ("127.0.0.1", port))
        else:
            name = "-"

            def send_packet(source):
                with contextlib.suppress(BrokenPipeError):
                    collector.stdin.raw.write(make_record(time.time(), source))

        collector = stack.enter_context(
            open_collector(cluster, FENCED_OPTION, *options, name, first_message=None))
        if kind == "pipe":
            write_input(collector, PCAP_HEADER)
        yield collector, send_packet


def hand_over_feed(cluster, kind, delay_seconds):
    """Returns the feed's answer. Each packet has its own link."""
    sources = itertools.count(1)
    delayed_packets = collections.deque()

    def send_packets(send_to_older, send_to_newer, is_done):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not is_done():
            assert time.monotonic() < deadline
            delayed_packets.append((time.monotonic(), source := next(sources)))
            send_to_older(source)
            while delayed_packets and time.monotonic() >= delayed_packets[0][0] + delay_seconds:
                send_time, source = delayed_packets.popleft()
                # A stall of this process must not lengthen the path.
                if time.monotonic() < send_time + delay_seconds + 0.1:
                    send_to_newer(source)
            time.sleep(0.005)

    def get_seen_count():
        return cluster.api.get_status()["feeds"][0].get("seen_packets", 0)

    with open_path(cluster, kind) as (older, send_to_older):
        send_packets(send_to_older, lambda _: None, lambda: get_seen_count() > 300 * delay_seconds)
        with open_path(cluster, kind) as (newer, send_to_newer):
            send_packets(send_to_older, send_to_newer, lambda: older.poll() is not None)
            seen_count = get_seen_count()
            send_packets(send_to_older, send_to_newer, lambda: get_seen_count() > seen_count + 50)
            newer.terminate()
            newer.wait(TIMEOUT_SECONDS)
            assert older.returncode == 3
    return query_whole_feed(cluster, collect_pipe(cluster, PCAP_HEADER)["next_sequence"])


@pytest.mark.parametrize("kind, delay_seconds", [
    ("interface", 0.5), ("pipe", 0.5), ("sflow", 0.5), ("sflow", 3), ("ipfix", 3),
    pytest.param("interface", 2, marks=pytest.mark.skipif(
        not RUNS_SLOW_TESTS,
        reason="needs TRAFMAT_SLOW_TESTS=1: a stall of the sender makes the delay unmeasurable"))])
def test_successor_on_a_longer_path_adds_no_duplicate(cluster, kind, delay_seconds):
    answer = hand_over_feed(cluster, kind, delay_seconds)

    assert answer["valid_packets"] == answer["unique_links"]
    assert answer["unknown_losses"] >= 1


@pytest.mark.parametrize("pattern", ["*.group", "*.records"])
def test_spooled_datagrams_that_a_successor_received_later_count_once(cluster, tmp_path, pattern):
    spool_directory = tmp_path / "spool"
    has_session = pattern == "*.group"

    def send_datagrams(port, sources):
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            for source in sources:
                sender.sendto(make_sflow_datagram(source), ("127.0.0.1", port))

    if not has_session:
        cluster.kill_node(0)
    port = find_free_udp_port()
    with open_collector(cluster, "--spool-dir", spool_directory, f"udp://:{port}",
                        first_message=b"collecting" if has_session else b"retrying"):
        if has_session:
            cluster.kill_node(0)
        send_datagrams(port, range(1, 11))
        wait_for_spool_files(spool_directory, pattern)
    cluster.restart_node(0)
    time.sleep(1)  # Exceeds kMaxPathDelay.
    with open_collector(cluster, f"udp://:{(port := find_free_udp_port())}") as newer:
        send_datagrams(port, range(1, 21))
        newer.terminate()
        assert newer.wait(TIMEOUT_SECONDS) == 0

    report = deliver_spool(cluster, spool_directory)

    answer = query_whole_feed(cluster, report["next_sequence"])
    assert (answer["valid_packets"], answer["unique_links"]) == (20, 20)


def test_spool_of_a_collector_on_a_shorter_path_adds_no_duplicate(cluster, tmp_path):
    spool_directory = tmp_path / "spool"
    seconds = time.time() - 10
    with open_collector(cluster, "--spool-dir", spool_directory, "-") as older:
        write_input(older, PCAP_HEADER + make_record(seconds, 1))
        wait_for_seen_packets(cluster, 1)
        cluster.kill_node(0)
        write_input(older, make_record(seconds + 2, 2))
        wait_for_spool_files(spool_directory, f"*-{1:016x}.group")
    cluster.restart_node(0)
    collect_pipe(cluster, PCAP_HEADER + make_record(seconds + 2.5, 2))

    deliver_spool(cluster, spool_directory)

    next_sequence = collect_pipe(cluster, make_capture(1000, 1))["next_sequence"]
    answer = query_whole_feed(cluster, next_sequence)
    assert (answer["valid_packets"], answer["unique_links"]) == (3, 3)
