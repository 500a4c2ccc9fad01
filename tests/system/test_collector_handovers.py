"""Collectors of an interface or a running capture's pipe that another collector replaces."""

import contextlib
import fcntl
import os
import re
import signal
import socket
import struct
import time
from pathlib import Path

import pytest
from harness.collection import open_collector, run_collect, wait_for_seen_packets, write_input
from harness.processes import TIMEOUT_SECONDS, wait_until
from system.test_collector_faults import PCAP_HEADER, make_capture
from system.test_collector_sessions import make_running_capture
from system.test_pipe_copies import wait_for_run_marker
from system.test_piped_samples import wait_for_counts
from system.test_rotated_files import cluster  # noqa: F401

TUNSETIFF, SIOCSIFFLAGS = 0x400454CA, 0x8914
IFF_UP, IFF_TUN, IFF_NO_PI = 1, 1, 0x1000
FENCED_OPTION = "--fenced-exit-status=3"


@pytest.fixture
def start_seconds():
    """Recent timestamps identify a running capture."""
    return int(time.time()) + 3600


@pytest.fixture
def interface():
    """Yields the name of a new TUN interface, and a function that makes it receive packets."""
    try:
        descriptor = os.open("/dev/net/tun", os.O_RDWR)
        name = fcntl.ioctl(descriptor, TUNSETIFF, struct.pack(
            "16sH22x", b"trafmat%d", IFF_TUN | IFF_NO_PI))[:16].rstrip(b"\0")
        with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as control_socket:
            fcntl.ioctl(control_socket, SIOCSIFFLAGS, struct.pack("16sH22x", name, IFF_UP))
    except OSError as error:
        pytest.skip(f"needs root and /dev/net/tun: {error}")

    def send_packets(count):
        for index in range(count):  # The kernel discards them, because their checksum is wrong.
            os.write(descriptor, struct.pack(">BxH8xII", 0x45, 20, index, 1))

    yield name.decode(), send_packets
    os.close(descriptor)


def collect_pipe(cluster, content, *options):  # noqa: F811
    with open_collector(cluster, *options, "-") as collector:
        _, messages = collector.communicate(content, timeout=TIMEOUT_SECONDS)
    assert collector.returncode == 0, messages


def collect_pipe_until_signal(cluster, content, seen_count, *options):  # noqa: F811
    with open_collector(cluster, *options, "-") as collector:
        write_input(collector, content)
        wait_for_seen_packets(cluster, seen_count)
        collector.terminate()
        collector.wait(TIMEOUT_SECONDS)


def wait_for_buffered_packets(collector):
    assert any(re.search(rb"[1-9]\d\d pending", line) for line in collector.stderr)


def has_presence_socket(collector):
    targets = set()
    for path in Path(f"/proc/{collector.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):  # Each retry closes a connection.
            targets.add(os.readlink(path))
    return any("@trafmat-collector-" in line and f"socket:[{line.split()[6]}]" in targets
               for line in Path("/proc/net/unix").read_text(errors="replace").splitlines())


def test_file_between_two_interface_collectors_hides_no_loss(
        interface, cluster, tmp_path):  # noqa: F811
    name, send_packets = interface
    for run in range(2):
        path = tmp_path / f"{run}.pcap"
        path.write_bytes(make_capture(1000 + run, 10))
        run_collect(cluster, path)
        cluster.kill_node(0)
        cluster.restart_node(0)
        with open_collector(cluster, name):
            send_packets(100)
            assert wait_for_counts(cluster, 110 * (run + 1)) == [110 * (run + 1), 0, run]


@pytest.mark.parametrize("has_session", [False, True])
@pytest.mark.parametrize("has_copy", [False, True])
def test_fenced_pipe_with_a_spool_is_one_loss_unless_its_copy_follows(
        cluster, tmp_path, start_seconds, has_session, has_copy):  # noqa: F811
    options = ["--spool-dir", tmp_path / "spool"]
    content = make_running_capture(start_seconds, 2)
    sent_size = len(make_capture(start_seconds, 100)) * has_session
    cluster.kill_node(0)
    with open_collector(cluster, FENCED_OPTION, *options, "-", first_message=b"retrying") as older:
        if has_session:
            cluster.restart_node(0)
            write_input(older, content[:sent_size])
            wait_for_seen_packets(cluster, 100)
            collect_pipe(cluster, PCAP_HEADER)
            write_input(older, content[sent_size:])
        else:
            write_input(older, content)
            wait_for_run_marker(tmp_path / "spool")
            older.send_signal(signal.SIGSTOP)
            cluster.restart_node(0)
            collect_pipe(cluster, PCAP_HEADER)
            older.send_signal(signal.SIGCONT)
        assert older.wait(TIMEOUT_SECONDS) == 3
    for group_path in (tmp_path / "spool").glob("*.group"):
        group_path.unlink()  # As if the fence had preceded the first write.
    cluster.kill_node(0)
    cluster.restart_node(0)
    if has_copy:
        collect_pipe(cluster, content)

    valid_count = 200 if has_copy else 100 * has_session
    for index, next_options in enumerate([[], options]):
        collect_pipe(cluster, make_capture(start_seconds + 5 + index, 100), *next_options)
        valid_count += 100
        assert wait_for_counts(cluster, valid_count) == [valid_count, 0, int(not has_copy)]
        cluster.kill_node(0)
        cluster.restart_node(0)


@pytest.mark.parametrize("has_session, sent_count", [(False, 0), (True, 0), (True, 100)])
@pytest.mark.parametrize("has_copy", [False, True])
def test_fenced_pipe_without_a_spool_is_one_loss_unless_its_copy_follows(
        cluster, start_seconds, has_session, sent_count, has_copy):  # noqa: F811
    content = make_running_capture(start_seconds, 2)
    sent_size = len(make_capture(start_seconds, sent_count))
    cluster.kill_node(0)
    with open_collector(cluster, FENCED_OPTION, "-", first_message=b"retrying") as older:
        if has_session:
            cluster.restart_node(0)
            write_input(older, content[:sent_size])
            assert any(line.startswith(b"collecting") for line in older.stderr)
            wait_for_seen_packets(cluster, sent_count)
            collect_pipe(cluster, PCAP_HEADER)
            write_input(older, content[sent_size:])
        else:
            write_input(older, content)
            wait_for_buffered_packets(older)
            older.send_signal(signal.SIGSTOP)
            cluster.restart_node(0)
            collect_pipe(cluster, PCAP_HEADER)
            older.send_signal(signal.SIGCONT)
        assert older.wait(TIMEOUT_SECONDS) == 3
    if has_copy:
        collect_pipe(cluster, content)

    collect_pipe(cluster, make_capture(start_seconds + 5, 100))

    valid_count = 100 + (200 if has_copy else sent_count)
    assert wait_for_counts(cluster, valid_count) == [valid_count, 0, int(not has_copy)]


def test_interface_collector_that_is_fenced_before_its_session_is_a_loss(
        interface, cluster):  # noqa: F811
    name, send_packets = interface
    cluster.kill_node(0)
    with open_collector(cluster, FENCED_OPTION, name, first_message=b"retrying") as older:
        send_packets(100)
        wait_for_buffered_packets(older)
        older.send_signal(signal.SIGSTOP)
        cluster.restart_node(0)
        with open_collector(cluster, name):
            older.send_signal(signal.SIGCONT)
            assert older.wait(TIMEOUT_SECONDS) == 3
            send_packets(100)
            assert wait_for_counts(cluster, 100) == [100, 0, 1]


@pytest.mark.parametrize("has_spool", [False, True])
def test_pipe_that_is_stopped_and_repeated_is_no_loss(
        cluster, tmp_path, start_seconds, has_spool):  # noqa: F811
    options = ["--spool-dir", tmp_path / "spool"] * has_spool
    for part_count in (1, 2, 3):
        collect_pipe_until_signal(
            cluster, make_running_capture(start_seconds, part_count), 100 * part_count, *options)

    collect_pipe(cluster, make_capture(start_seconds + 5, 100), *options)

    assert wait_for_counts(cluster, 400) == [400, 0, 0]


@pytest.mark.parametrize("has_spool", [False, True])
def test_crash_with_a_spool_is_one_loss_after_a_stopped_copy(
        cluster, tmp_path, start_seconds, has_spool):  # noqa: F811
    options = ["--spool-dir", tmp_path / "spool"]
    with open_collector(cluster, *options, "-") as collector:
        write_input(collector, make_capture(start_seconds, 100))
        wait_for_seen_packets(cluster, 100)
        wait_for_run_marker(tmp_path / "spool")
    collect_pipe_until_signal(
        cluster, make_running_capture(start_seconds, 2), 200, *options * has_spool)

    collect_pipe(cluster, make_capture(start_seconds + 5, 100), *options)

    assert wait_for_counts(cluster, 300) == [300, 0, 1]


@pytest.mark.parametrize("is_piped", [False, True])
@pytest.mark.parametrize("is_successor_killed", [False, True])
def test_packets_of_two_collectors_in_an_outage_count_once(
        request, cluster, start_seconds, is_piped, is_successor_killed):  # noqa: F811
    name, send_packets = ("-", None) if is_piped else request.getfixturevalue("interface")
    with open_collector(cluster, name) as older:
        if is_piped:
            write_input(older, make_capture(start_seconds, 100))
        else:
            send_packets(100)
        wait_for_counts(cluster, 100)
        cluster.kill_node(0)
        with open_collector(cluster, name, first_message=b"retrying") as newer:
            newer.send_signal(signal.SIGSTOP)  # The older collector reconnects first.
            cluster.restart_node(0)
            wait_for_counts(cluster, 100)
            if is_piped:
                write_input(older, make_capture(start_seconds + 1, 100).removeprefix(PCAP_HEADER))
                write_input(newer, make_capture(start_seconds + 1, 100))
            else:
                send_packets(100)
            time.sleep(2)  # Lets the older collector send them, if it does not wait.
            newer.send_signal(signal.SIGKILL if is_successor_killed else signal.SIGCONT)
            wait_for_counts(cluster, 200)
            if not is_successor_killed:
                # The count can include the kernel's own IPv6 packets.
                assert any(re.match(rb"1\d\d packets acknowledged", line) for line in newer.stderr)

    collect_pipe(cluster, make_capture(1000, 1000))  # Follows any duplicate.

    assert wait_for_counts(cluster, 1200)[:2] == [1200, 0]


def test_piped_old_capture_does_not_delay_a_running_capture(cluster, start_seconds):  # noqa: F811
    with open_collector(cluster, "-") as older:
        write_input(older, make_capture(start_seconds, 100))
        wait_for_counts(cluster, 100)
        cluster.kill_node(0)
        with open_collector(cluster, "-", first_message=b"retrying") as newer:
            assert has_presence_socket(newer)
            write_input(newer, make_capture(1000, 100))
            wait_until(lambda: not has_presence_socket(newer))
            newer.send_signal(signal.SIGSTOP)  # The older collector reconnects first.
            write_input(older, make_capture(start_seconds + 1, 100).removeprefix(PCAP_HEADER))
            cluster.restart_node(0)
            assert wait_for_counts(cluster, 200) == [200, 0, 0]


def test_pipe_without_a_spool_that_is_fenced_during_its_lookup_is_a_loss(
        cluster, start_seconds):  # noqa: F811
    with open_collector(cluster, FENCED_OPTION, "-") as older:
        cluster.kill_node(0)
        write_input(older, make_capture(start_seconds, 100_000))  # Exceeds the pipe's capacity.
        older.send_signal(signal.SIGSTOP)
        cluster.restart_node(0)
        collect_pipe(cluster, make_capture(start_seconds + 10, 100))
        older.send_signal(signal.SIGCONT)
        assert older.wait(TIMEOUT_SECONDS) == 3

    collect_pipe(cluster, make_capture(start_seconds + 20, 100))

    assert wait_for_counts(cluster, 200) == [200, 0, 1]


@pytest.mark.parametrize("has_spool", [False, True])
@pytest.mark.parametrize("has_copy", [False, True])
def test_corrupt_pipe_is_one_loss_unless_its_intact_copy_follows(
        cluster, tmp_path, start_seconds, has_spool, has_copy):  # noqa: F811
    options = ["--spool-dir", tmp_path / "spool"] * has_spool
    with open_collector(cluster, *options, "-") as collector:
        _, messages = collector.communicate(
            make_capture(start_seconds, 100) + b"\xff" * 1000, timeout=TIMEOUT_SECONDS)
    assert b"corrupt pcap record" in messages
    if has_copy:
        collect_pipe(cluster, make_running_capture(start_seconds, 2), *options)

    collect_pipe(cluster, make_capture(start_seconds + 5, 100), *options)

    valid_count = 300 if has_copy else 200
    assert wait_for_counts(cluster, valid_count) == [valid_count, 0, int(not has_copy)]
