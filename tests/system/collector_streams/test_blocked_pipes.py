"""Pipes that a full buffer or a paused collector blocks, or that are stopped before their end."""

import contextlib
import json
import os
import select
import signal
import socket
import subprocess
import time

import pytest
from harness.collection import open_collector, wait_for_seen_packets, write_input
from harness.processes import BINARY, TIMEOUT_SECONDS
from harness.streams import (
    HDR_PIPE, PCAP_HEADER, collect_pipe, get_unobserved_seconds, make_capture, make_hdr_content,
    make_ip_packet, make_records, wait_for_totals)
from system.collector_streams.test_collector_handovers import cluster  # noqa: F401

# Their records are smaller than PIPE_BUF, so a write to a writable pipe does not block.
PACKETS_PER_WRITE = 100


@pytest.mark.parametrize("is_running_capture", [True, False])
def test_pause_is_unobserved_only_for_a_running_capture(cluster, is_running_capture):  # noqa: F811
    # The saved capture is recent, but precedes the collector.
    seconds = int(time.time()) + (3600 if is_running_capture else -5)
    cluster.kill_node(0)
    with open_collector(cluster, "--format=json", "--buffer-size=64KiB", "-",
                        first_message=b"retrying") as collector:
        os.write(collector.stdin.fileno(), PCAP_HEADER)
        packet_count = 0
        while select.select([], [collector.stdin], [], 3)[1]:
            packets = [make_ip_packet(int.from_bytes(os.urandom(4), "big"))
                       for _ in range(PACKETS_PER_WRITE)]
            os.write(collector.stdin.fileno(), make_records(seconds, packets))
            packet_count += PACKETS_PER_WRITE
        cluster.restart_node(0)
        output, messages = collector.communicate(timeout=TIMEOUT_SECONDS)

    assert collector.returncode == 0, messages
    assert wait_for_totals(cluster, packet_count) == [packet_count, 0, 0]
    unobserved_seconds = get_unobserved_seconds(cluster)
    assert json.loads(output).get("unobserved_seconds", 0) == unobserved_seconds
    assert unobserved_seconds > 1 if is_running_capture else unobserved_seconds == 0


@pytest.mark.parametrize("fills_pipe", [True, False])
def test_pause_of_the_collector_is_unobserved_if_its_pipe_fills(cluster, fills_pipe):  # noqa: F811
    seconds = int(time.time()) + 3600
    with open_collector(cluster, "-") as collector:
        write_input(collector, make_capture(seconds, PACKETS_PER_WRITE))
        wait_for_seen_packets(cluster, packet_count := PACKETS_PER_WRITE)
        collector.send_signal(signal.SIGSTOP)
        os.waitpid(collector.pid, os.WUNTRACED)
        while fills_pipe and select.select([], [collector.stdin], [], 0)[1]:
            packets = map(make_ip_packet, range(packet_count, packet_count + PACKETS_PER_WRITE))
            os.write(collector.stdin.fileno(), make_records(seconds + 1, packets))
            packet_count += PACKETS_PER_WRITE
        time.sleep(1.5)
        collector.send_signal(signal.SIGCONT)
        collector.communicate(make_records(seconds + 2, [make_ip_packet(1)]), TIMEOUT_SECONDS)

    assert wait_for_totals(cluster, packet_count + 1) == [packet_count + 1, 0, 0]
    unobserved_seconds = get_unobserved_seconds(cluster)
    assert unobserved_seconds > 1 if fills_pipe else unobserved_seconds == 0


def test_pause_is_unobserved_if_small_writes_fill_a_socket(cluster):  # noqa: F811
    seconds = int(time.time()) + 3600
    reader, writer = socket.socketpair()
    with reader, writer, subprocess.Popen(
            [BINARY, "collect", "--cluster", cluster.cluster_file, "--feed", "0", "-"],
            stdin=reader, stdout=subprocess.DEVNULL) as collector:
        try:
            writer.sendall(make_capture(seconds, count := 1))
            wait_for_seen_packets(cluster, count)
            collector.send_signal(signal.SIGSTOP)
            os.waitpid(collector.pid, os.WUNTRACED)
            with contextlib.suppress(BlockingIOError):
                while True:
                    record = make_records(seconds + 1, [make_ip_packet(count)])
                    writer.send(record, socket.MSG_DONTWAIT)
                    count += 1
            time.sleep(1.5)
            collector.send_signal(signal.SIGCONT)
            writer.shutdown(socket.SHUT_WR)
            assert collector.wait(TIMEOUT_SECONDS) == 0
        finally:
            collector.kill()

    assert wait_for_totals(cluster, count) == [count, 0, 0]
    assert get_unobserved_seconds(cluster) > 1


@pytest.mark.parametrize("is_hdr", [True, False])
@pytest.mark.parametrize("is_stopped", [True, False])
def test_time_after_a_stopped_pipe_is_unobserved(cluster, is_hdr, is_stopped):  # noqa: F811
    """The capture's clock is far behind the collector's."""
    options = HDR_PIPE[:-1] * is_hdr
    contents = [make_hdr_content(100) if is_hdr else make_capture(seconds, 100)
                for seconds in (1000, 1002)]
    with open_collector(cluster, *options, "-") as collector:
        write_input(collector, contents[0])
        wait_for_seen_packets(cluster, 100)
        if is_stopped:
            collector.terminate()
            collector.wait(TIMEOUT_SECONDS)
        collector.communicate(timeout=TIMEOUT_SECONDS)
    time.sleep(1.5 * is_hdr)

    collect_pipe(cluster, contents[1], *options)

    assert wait_for_totals(cluster, 200) == [200, 0, 0]
    unobserved_seconds = get_unobserved_seconds(cluster)
    assert unobserved_seconds > 1 if is_stopped else unobserved_seconds == 0


def test_recent_saved_captures_that_share_a_microsecond_lose_nothing(cluster):  # noqa: F811
    seconds = int(time.time()) - 5
    records = [make_records(seconds, map(make_ip_packet, range(first, first + 100)))
               for first in (0, 100)]
    record_size = len(records[0]) // 100

    collect_pipe(cluster, PCAP_HEADER + records[0][:50 * record_size])
    collect_pipe(cluster, PCAP_HEADER + records[1][49 * record_size:])

    assert wait_for_totals(cluster, 101) == [101, 0, 0]
