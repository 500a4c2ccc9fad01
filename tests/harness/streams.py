"""Pipes, interfaces and spools of collectors."""

import contextlib
import fcntl
import itertools
import json
import os
import socket
import struct
import termios
import time
from pathlib import Path

import pytest
from harness.collection import open_collector, run_collect, write_input
from harness.processes import TIMEOUT_SECONDS, wait_until

PCAP_HEADER = struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101)
HDR_PIPE = ["--input-format=hdr", "-"]
FENCED_OPTION = "--fenced-exit-status=3"
TUNSETIFF, SIOCSIFFLAGS = 0x400454CA, 0x8914
IFF_UP, IFF_TUN, IFF_NO_PI = 1, 1, 0x1000

hdr_sources = itertools.count(1)


def make_ip_packet(source):
    return struct.pack(">BxH8xII", 0x45, 20, source, 1)


def make_records(seconds, packets):
    """The packets are one microsecond apart."""
    return b"".join(struct.pack("<4I", seconds, index, len(packet), len(packet)) + packet
                    for index, packet in enumerate(packets))


def make_capture(seconds, count):
    return PCAP_HEADER + make_records(seconds, map(make_ip_packet, range(count)))


def make_running_capture(start_seconds, part_count):
    """Returns 100 packets for each of `part_count` seconds."""
    return PCAP_HEADER + b"".join(
        make_capture(start_seconds + index, 100).removeprefix(PCAP_HEADER)
        for index in range(part_count))


def make_hdr_content(count):
    """Returns valid headers that no other call returns."""
    return struct.pack("<IIB", next(hdr_sources), 1, 0) * count


@pytest.fixture
def start_seconds():
    """Recent timestamps identify a running capture."""
    return int(time.time()) + 3600


@contextlib.contextmanager
def open_tun_interface():
    """Yields the name of a new TUN interface, and a function that makes it receive one packet."""
    try:
        descriptor = os.open("/dev/net/tun", os.O_RDWR)
        name = fcntl.ioctl(descriptor, TUNSETIFF, struct.pack(
            "16sH22x", b"trafmat%d", IFF_TUN | IFF_NO_PI))[:16].rstrip(b"\0")
        # The kernel would send router solicitations and MLD reports at random times.
        with contextlib.suppress(FileNotFoundError):  # The kernel lacks IPv6.
            Path(f"/proc/sys/net/ipv6/conf/{name.decode()}/disable_ipv6").write_text("1")
        with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as control_socket:
            fcntl.ioctl(control_socket, SIOCSIFFLAGS, struct.pack("16sH22x", name, IFF_UP))
    except OSError as error:
        pytest.skip(f"needs root and /dev/net/tun: {error}")
    try:
        # The kernel discards the packets, because their checksum is wrong.
        yield name.decode(), lambda source: os.write(descriptor, make_ip_packet(source))
    finally:
        os.close(descriptor)


@pytest.fixture
def interface():
    """Yields the name of a new TUN interface, and a function that makes it receive packets."""
    with open_tun_interface() as (name, send_packet):

        def send_packets(count):
            for source in range(count):
                send_packet(source)

        yield name, send_packets


def wait_for_totals(cluster, valid_count, feed=0):
    """Returns the valid packets, lost packets and unknown losses once there are `valid_count`."""

    def get_totals():
        status = cluster.api.get_status()["feeds"][feed]
        if status.get("valid_packets", -1) < valid_count:
            return None
        return [status[name] for name in ("valid_packets", "lost_packets", "unknown_losses")]

    return wait_until(get_totals)


def get_unobserved_seconds(cluster):
    return cluster.api.get_status()["feeds"][0]["unobserved_seconds"]


def collect_pipe(cluster, content, *options):
    """Returns the summary."""
    with open_collector(cluster, "--format=json", *options, "-", first_message=None) as collector:
        output, messages = collector.communicate(content, timeout=TIMEOUT_SECONDS)
    assert collector.returncode == 0, messages
    return json.loads(output) | {"messages": messages.decode()}


def deliver_spool(cluster, spool_directory, *options, feed=0):
    """Returns the summary."""
    result = run_collect(cluster, "--spool-dir", spool_directory, *options, *HDR_PIPE, input="",
                         feed=feed)
    return json.loads(result.stdout) | {"messages": result.stderr}


def wait_until_read(pipe):
    wait_until(lambda: not any(fcntl.ioctl(pipe, termios.FIONREAD, bytes(4))))


def wait_for_spool_files(spool_directory, pattern, count=1):
    """Returns the sorted paths. `pattern` is *.group for frames, or *.records for chunks."""
    wait_until(lambda: len(list(spool_directory.glob(pattern))) >= count)
    return sorted(spool_directory.glob(pattern))


def list_spool_files(spool_directory):
    return sorted(path.name for path in spool_directory.iterdir() if path.name != "state")


def crash_before_session(cluster, spool_directory, parts, *options, feed="0"):
    """Leaves each of `parts` of a pipe as undecoded records, and the stream open."""
    cluster.kill_node(0)
    earlier_count = len(list(spool_directory.glob("*.records")))
    with open_collector(cluster, "--spool-dir", spool_directory, *options, "-", feed=feed,
                        first_message=b"retrying") as collector:
        for index, part in enumerate(parts):
            write_input(collector, part)
            wait_for_spool_files(spool_directory, "*.records", earlier_count + index + 1)
    cluster.restart_node(0)


def crash_during_session(cluster, spool_directory, sent_part, spooled_parts, *options, feed="0"):
    """Leaves each of `spooled_parts` of a pipe as a frame, and the stream open."""
    def get_seen_count():
        return cluster.api.get_status()["feeds"][int(feed)]["seen_packets"]

    with open_collector(cluster, "--spool-dir", spool_directory, *options, "-",
                        feed=feed) as collector:
        seen_count = get_seen_count()
        write_input(collector, sent_part)
        wait_until(lambda: get_seen_count() > seen_count)
        wait_until(lambda: not list(spool_directory.glob("*.group")))
        cluster.kill_node(0)
        for index, part in enumerate(spooled_parts):
            write_input(collector, part)
            wait_until(lambda: list(spool_directory.glob(f"*-{index + 1:016x}.group")))
    cluster.restart_node(0)
