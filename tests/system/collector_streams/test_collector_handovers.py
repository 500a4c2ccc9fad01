"""Collectors of a pipe, an interface or a socket that crash, or that another collector replaces."""

import os
import re
import signal
import time

import pytest
from harness.collection import open_collector, run_collect, wait_for_seen_packets, write_input
from harness.processes import TIMEOUT_SECONDS, suspend_process
from harness.sflow import SflowAgent, find_free_udp_port
from harness.streams import (  # noqa: F401
    FENCED_OPTION, HDR_PIPE, PCAP_HEADER, collect_pipe, deliver_spool, get_unobserved_seconds,
    interface, list_spool_files, make_capture, make_hdr_content, make_running_capture,
    start_seconds, wait_for_spool_files, wait_for_totals, wait_until_read)
from system.collector_streams.test_collector_faults import make_valid_headers


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=1)


def collect_pipe_until_signal(cluster, content, seen_count, *options):
    with open_collector(cluster, *options, "-") as collector:
        write_input(collector, content)
        wait_for_seen_packets(cluster, seen_count)
        collector.terminate()
        collector.wait(TIMEOUT_SECONDS)


def fence_before_session(cluster, collector):
    """Ends the outage. An empty pipe takes the feed before `collector` can."""
    suspend_process(collector.pid)
    cluster.restart_node(0)
    collect_pipe(cluster, PCAP_HEADER)
    collector.send_signal(signal.SIGCONT)
    assert collector.wait(TIMEOUT_SECONDS) == 3


def test_time_between_two_interface_collectors_is_unobserved_despite_a_file(
        interface, cluster, tmp_path):  # noqa: F811
    name, send_packets = interface
    unobserved_seconds = []
    for run in range(2):
        path = tmp_path / f"{run}.pcap"
        path.write_bytes(make_capture(1000 + run, 10))
        run_collect(cluster, path)
        cluster.kill_node(0)
        time.sleep(1)
        cluster.restart_node(0)
        with open_collector(cluster, name) as collector:
            send_packets(100)
            assert wait_for_totals(cluster, 110 * (run + 1)) == [110 * (run + 1), 0, 0]
            collector.terminate()
            assert collector.wait(TIMEOUT_SECONDS) == 0
        unobserved_seconds.append(get_unobserved_seconds(cluster))

    assert 1 <= unobserved_seconds[1] - unobserved_seconds[0] < TIMEOUT_SECONDS


def test_file_after_a_crashed_interface_collector_hides_no_loss(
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
            assert wait_for_totals(cluster, 110 * (run + 1)) == [110 * (run + 1), 0, run]


@pytest.mark.parametrize("has_spool", [False, True])
@pytest.mark.parametrize("has_copy", [False, True])
def test_fenced_pipe_is_one_loss_unless_its_copy_follows(
        cluster, tmp_path, start_seconds, has_spool, has_copy):  # noqa: F811
    options = ["--spool-dir", tmp_path / "spool"] * has_spool
    content = make_running_capture(start_seconds, 2)
    sent_size = len(make_capture(start_seconds, 100))
    with open_collector(cluster, FENCED_OPTION, *options, "-") as older:
        write_input(older, content[:sent_size])
        wait_for_seen_packets(cluster, 100)
        collect_pipe(cluster, PCAP_HEADER)
        write_input(older, content[sent_size:])
        assert older.wait(TIMEOUT_SECONDS) == 3
    for group_path in tmp_path.glob("spool/*.group"):
        group_path.unlink()  # As if the fence had preceded the first write.
    cluster.kill_node(0)
    cluster.restart_node(0)
    if has_copy:
        collect_pipe(cluster, content)

    valid_count = 200 if has_copy else 100
    for index, next_options in enumerate([[], options]):
        collect_pipe(cluster, make_capture(start_seconds + 5 + index, 100), *next_options)
        valid_count += 100
        assert wait_for_totals(cluster, valid_count) == [valid_count, 0, int(not has_copy)]
        cluster.kill_node(0)
        cluster.restart_node(0)


@pytest.mark.parametrize("has_spool", [False, True])
@pytest.mark.parametrize("has_session", [False, True])
@pytest.mark.parametrize("has_copy", [False, True])
def test_pipe_that_is_fenced_before_its_first_frame_is_one_loss(
        cluster, tmp_path, start_seconds, has_spool, has_session, has_copy):  # noqa: F811
    """The feed has no packet of the pipe, so nothing shows that a later input is its copy."""
    options = ["--spool-dir", tmp_path / "spool"] * has_spool
    content = make_running_capture(start_seconds, 2)
    cluster.kill_node(0)
    with open_collector(cluster, FENCED_OPTION, *options, "-", first_message=b"retrying") as older:
        if has_session:
            cluster.restart_node(0)
            assert any(line.startswith(b"collecting") for line in older.stderr)
            collect_pipe(cluster, PCAP_HEADER)
            write_input(older, content)
            assert older.wait(TIMEOUT_SECONDS) == 3
        else:
            write_input(older, content)
            wait_until_read(older.stdin)
            fence_before_session(cluster, older)
    for path in [*tmp_path.glob("spool/*.group"), *tmp_path.glob("spool/*.records")]:
        path.unlink()
    cluster.kill_node(0)
    cluster.restart_node(0)
    if has_copy:
        collect_pipe(cluster, content)

    valid_count = 200 * has_copy
    for index, next_options in enumerate([[], options]):
        collect_pipe(cluster, make_capture(start_seconds + 5 + index, 100), *next_options)
        valid_count += 100
        assert wait_for_totals(cluster, valid_count) == [valid_count, 0, 1]


def test_spool_of_a_pipe_that_is_fenced_before_its_session_closes_it(
        cluster, tmp_path, start_seconds):  # noqa: F811
    cluster.kill_node(0)
    with open_collector(cluster, FENCED_OPTION, "--spool-dir", tmp_path / "spool", "-",
                        first_message=b"retrying") as older:
        write_input(older, make_capture(start_seconds, 100))
        wait_until_read(older.stdin)
        fence_before_session(cluster, older)

    collect_pipe(cluster, make_capture(start_seconds + 5, 100), "--spool-dir", tmp_path / "spool")

    assert wait_for_totals(cluster, 200) == [200, 0, 0]


def test_interface_collector_that_is_fenced_before_its_session_is_a_loss(
        interface, cluster):  # noqa: F811
    name, send_packets = interface
    cluster.kill_node(0)
    with open_collector(cluster, FENCED_OPTION, name, first_message=b"retrying") as older:
        send_packets(100)
        suspend_process(older.pid)
        cluster.restart_node(0)
        with open_collector(cluster, name):
            older.send_signal(signal.SIGCONT)
            assert older.wait(TIMEOUT_SECONDS) == 3
            send_packets(100)
            assert wait_for_totals(cluster, 100) == [100, 0, 1]


def test_interface_collector_spools_nothing_after_its_fence(
        interface, cluster, tmp_path):  # noqa: F811
    name, send_packets = interface
    with open_collector(cluster, FENCED_OPTION, "--spool-dir", tmp_path / "spool", name) as older:
        send_packets(100)
        wait_for_totals(cluster, 100)
        earlier_paths = set(tmp_path.glob("spool/*.records"))  # Of a slow start.
        with open_collector(cluster, name):
            while older.poll() is None:
                send_packets(10)
                time.sleep(0.001)

    assert older.returncode == 3
    assert set(tmp_path.glob("spool/*.records")) <= earlier_paths


def test_socket_whose_first_datagram_finds_it_fenced_is_a_loss(cluster):
    port = find_free_udp_port()
    cluster.kill_node(0)
    with open_collector(cluster, FENCED_OPTION, f"udp://:{port}",
                        first_message=b"retrying") as older:
        suspend_process(older.pid)
        SflowAgent(1).send_headers(port, make_valid_headers(10), waits_for_reader=False)
        fence_before_session(cluster, older)

    collect_pipe(cluster, make_capture(1000, 100))

    assert wait_for_totals(cluster, 100) == [100, 0, 1]


def test_pipe_that_is_fenced_during_an_outage_is_a_loss(cluster, start_seconds):  # noqa: F811
    with open_collector(cluster, FENCED_OPTION, "-") as older:
        cluster.kill_node(0)
        write_input(older, make_capture(start_seconds, 100_000))  # Exceeds the pipe's capacity.
        suspend_process(older.pid)
        cluster.restart_node(0)
        collect_pipe(cluster, make_capture(start_seconds + 10, 100))
        older.send_signal(signal.SIGCONT)
        assert older.wait(TIMEOUT_SECONDS) == 3

    collect_pipe(cluster, make_capture(start_seconds + 20, 100))

    assert wait_for_totals(cluster, 200) == [200, 0, 1]


@pytest.mark.parametrize("has_spool", [False, True])
def test_pipe_that_is_stopped_and_repeated_is_no_loss(
        cluster, tmp_path, start_seconds, has_spool):  # noqa: F811
    options = ["--spool-dir", tmp_path / "spool"] * has_spool
    for part_count in (1, 2, 3):
        collect_pipe_until_signal(
            cluster, make_running_capture(start_seconds, part_count), 100 * part_count, *options)

    collect_pipe(cluster, make_capture(start_seconds + 5, 100), *options)

    assert wait_for_totals(cluster, 400) == [400, 0, 0]
    assert get_unobserved_seconds(cluster) == pytest.approx(3, abs=0.001)


@pytest.mark.parametrize("has_spool", [False, True])
def test_crash_with_a_spool_is_one_loss_after_a_stopped_copy(
        cluster, tmp_path, start_seconds, has_spool):  # noqa: F811
    options = ["--spool-dir", tmp_path / "spool"]
    with open_collector(cluster, *options, "-") as collector:
        write_input(collector, make_capture(start_seconds, 100))
        wait_for_seen_packets(cluster, 100)
    collect_pipe_until_signal(
        cluster, make_running_capture(start_seconds, 2), 200, *options * has_spool)

    collect_pipe(cluster, make_capture(start_seconds + 5, 100), *options)

    assert wait_for_totals(cluster, 300) == [300, 0, 1]


@pytest.mark.parametrize("is_piped", [False, True])
@pytest.mark.parametrize("is_successor_killed", [False, True])
def test_packets_of_two_collectors_in_an_outage_count_once(
        request, cluster, start_seconds, is_piped, is_successor_killed):  # noqa: F811
    name, send_packets = ("-", None) if is_piped else request.getfixturevalue("interface")
    with open_collector(cluster, name) as older:

        def send_to_both(seconds, collectors):
            if not is_piped:
                return send_packets(100)
            for collector, has_header in collectors:
                content = make_capture(seconds, 100)
                write_input(collector, content if has_header else content[len(PCAP_HEADER):])

        send_to_both(start_seconds, [(older, True)])
        wait_for_totals(cluster, 100)
        cluster.kill_node(0)
        with open_collector(cluster, name, first_message=b"retrying") as newer:
            suspend_process(newer.pid)  # The older collector reconnects first.
            cluster.restart_node(0)
            send_to_both(start_seconds + 1, [(older, False), (newer, True)])
            wait_for_totals(cluster, 200)
            newer.send_signal(signal.SIGKILL if is_successor_killed else signal.SIGCONT)
            if not is_successor_killed:
                assert any(line.startswith(b"collecting") for line in newer.stderr)
                newer.terminate()
                newer.wait(TIMEOUT_SECONDS)

    collect_pipe(cluster, make_capture(1000, 1000))  # Follows any duplicate.

    assert wait_for_totals(cluster, 1200)[:2] == [1200, 0]


def test_waiting_collector_does_not_delay_a_running_capture(cluster, start_seconds):  # noqa: F811
    with open_collector(cluster, "-") as older:
        write_input(older, make_capture(start_seconds, 100))
        wait_for_totals(cluster, 100)
        cluster.kill_node(0)
        with open_collector(cluster, "-", first_message=b"retrying") as newer:
            write_input(newer, make_capture(1000, 100))
            suspend_process(newer.pid)  # The older collector reconnects first.
            write_input(older, make_capture(start_seconds + 1, 100).removeprefix(PCAP_HEADER))
            cluster.restart_node(0)
            assert wait_for_totals(cluster, 200) == [200, 0, 0]


def test_spool_of_a_replaced_collector_adds_no_duplicate(
        cluster, tmp_path, start_seconds):  # noqa: F811
    """The successor began with the third of the older collector's three seconds."""
    spool_directory = tmp_path / "spool"
    with open_collector(cluster, "--spool-dir", spool_directory, "-") as older:
        write_input(older, make_capture(start_seconds, 100))
        wait_for_seen_packets(cluster, 100)
        cluster.kill_node(0)
        for index in (1, 2):
            write_input(older, make_capture(start_seconds + index, 100).removeprefix(PCAP_HEADER))
            wait_for_spool_files(spool_directory, f"*-{index:016x}.group")
    cluster.restart_node(0)
    collect_pipe(cluster, make_running_capture(start_seconds + 2, 2))

    assert deliver_spool(cluster, spool_directory)["recovered_packets"] == 100

    assert wait_for_totals(cluster, 400) == [400, 0, 2]
    assert list_spool_files(spool_directory) == []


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
    assert wait_for_totals(cluster, valid_count) == [valid_count, 0, int(not has_copy)]


def test_crash_on_a_hdr_pipe_is_a_loss(cluster):
    with open_collector(cluster, *HDR_PIPE) as collector:
        write_input(collector, make_hdr_content(100))
        wait_for_seen_packets(cluster, 100)
        cluster.kill_node(0)
        write_input(collector, make_hdr_content(100))
    cluster.restart_node(0)

    collect_pipe(cluster, make_hdr_content(100), HDR_PIPE[0])

    assert wait_for_totals(cluster, 200) == [200, 0, 1]


def test_fenced_hdr_pipe_is_a_loss(cluster):
    with open_collector(cluster, *HDR_PIPE) as collector:
        run_collect(cluster, *HDR_PIPE, input="")
        write_input(collector, make_hdr_content(100))
        assert collector.wait(TIMEOUT_SECONDS) == 1

    collect_pipe(cluster, make_hdr_content(100), HDR_PIPE[0])

    assert wait_for_totals(cluster, 100) == [100, 0, 1]


def test_crash_before_the_first_acknowledgement_is_a_loss(cluster, start_seconds):  # noqa: F811
    with open_collector(cluster, "-") as collector:
        cluster.kill_node(0)
        write_input(collector, make_capture(start_seconds, 100))
    cluster.restart_node(0)

    collect_pipe(cluster, make_capture(start_seconds + 2, 100))

    assert wait_for_totals(cluster, 100) == [100, 0, 1]


def test_crash_without_a_leader_and_a_spool_is_unobserved_time(
        cluster, start_seconds):  # noqa: F811
    collect_pipe(cluster, make_capture(start_seconds, 100))
    cluster.kill_node(0)
    with open_collector(cluster, "-", first_message=b"retrying") as collector:
        write_input(collector, make_capture(start_seconds + 1, 100))
        wait_until_read(collector.stdin)
    cluster.restart_node(0)

    collect_pipe(cluster, make_capture(start_seconds + 2, 100))

    assert wait_for_totals(cluster, 200) == [200, 0, 0]
    assert get_unobserved_seconds(cluster) == pytest.approx(2, abs=0.001)


def test_collector_of_two_pipes_keeps_its_spool_locked(cluster, tmp_path):
    options, fifo_path = ["--spool-dir", tmp_path / "spool"], tmp_path / "fifo"
    os.mkfifo(fifo_path)
    with open_collector(cluster, *options, "-", fifo_path, first_message=None) as older:
        for index in range(2):
            with open(fifo_path, "wb") if index else older.stdin as pipe:
                pipe.write(make_capture(1000 + index, 100))
                pipe.flush()
                wait_for_seen_packets(cluster, 100 * (index + 1))
                result = run_collect(cluster, *options, *HDR_PIPE, input="", check=False)
                assert re.search("another collector uses the spool", result.stderr)
        assert older.wait(TIMEOUT_SECONDS) == 0

    assert wait_for_totals(cluster, 200) == [200, 0, 0]
