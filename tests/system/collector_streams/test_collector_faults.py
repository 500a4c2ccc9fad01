"""A collector with an unreachable leader, a failing disk or log, and a competing collector."""

import json
import os
import shutil
import signal
import subprocess
import time

import pytest
from harness.collection import open_collector, run_collect, wait_for_seen_packets
from harness.processes import BINARY, STRACE_COMMAND, TIMEOUT_SECONDS, wait_until
from harness.reference import make_headers
from harness.sflow import SflowAgent, find_free_udp_port, get_queued_bytes
from harness.streams import PCAP_HEADER, deliver_spool, make_capture, wait_for_totals  # noqa: F401


def make_valid_headers(count):
    return make_headers(1, count, invalid_share=0)


@pytest.fixture
def start_collector():
    processes = []

    def start(cluster_file, *arguments, feed="0", stderr=subprocess.PIPE, wrapper=()):
        processes.append(subprocess.Popen(
            [*wrapper, BINARY, "collect", "--cluster", cluster_file, "--feed", feed, *arguments],
            stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=stderr, bufsize=0,
            start_new_session=True))
        return processes[-1]

    yield start
    for process in processes:
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def write_cluster_file(cluster, nodes):
    path = cluster.cluster_file.with_name("collector.json")
    path.write_text(json.dumps({**json.loads(cluster.cluster_file.read_text()), "nodes": nodes}))
    return path


def wait_for_socket(port):
    wait_until(lambda: get_queued_bytes(port) is not None)


@pytest.mark.parametrize("feed, has_rpc_address", [("zurich", True), ("0", False)])
def test_collector_spools_before_its_lookups_succeed(
        start_cluster, start_collector, tmp_path, feed, has_rpc_address):
    cluster = start_cluster("--feed-names", "zurich", node_count=1)
    node = dict(cluster.nodes[0])
    if not has_rpc_address:
        del node["rpc_address"]
    cluster.kill_node(0)
    port = find_free_udp_port()
    options = ["--spool-dir", tmp_path / "spool"]
    collector = start_collector(write_cluster_file(cluster, [node]), *options, f"udp://:{port}",
                                feed=feed)
    wait_for_socket(port)
    SflowAgent(1).send_headers(port, make_valid_headers(500))
    collector.terminate()
    assert b"1 are in the spool" in collector.communicate(timeout=TIMEOUT_SECONDS)[1]

    # A capture file is not spooled, but its run sends the spool first.
    cluster.restart_node(0)
    (tmp_path / "a.pcap").write_bytes(make_capture(1000, 10))
    report = json.loads(run_collect(cluster, *options, tmp_path / "a.pcap").stdout)
    assert (report["recovered_packets"], report["next_sequence"]) == (500, 510)


def test_unwritable_standard_error_does_not_stop_a_collector(start_cluster, start_collector):
    cluster = start_cluster(node_count=1)
    cluster.kill_node(0)
    port = find_free_udp_port()
    with open("/dev/full", "wb") as log:
        collector = start_collector(cluster.cluster_file, f"udp://:{port}", stderr=log)
    wait_for_socket(port)
    SflowAgent(1).send_headers(port, make_valid_headers(500))
    cluster.restart_node(0)
    wait_for_seen_packets(cluster, 500)
    collector.terminate()
    assert collector.wait(TIMEOUT_SECONDS) == 0


def test_follower_of_an_empty_directory_does_not_fence_its_successor(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    directory = tmp_path / "captures"
    directory.mkdir()
    with open_collector(cluster, "--fenced-exit-status", "3", "--follow", directory,
                        first_message=b"0 packets acknowledged") as older:
        with open_collector(cluster, "--input-format", "hdr", "-") as newer:
            (directory / "a.pcap").write_bytes(make_capture(1000, 10))
            assert older.wait(TIMEOUT_SECONDS) == 3
            newer.communicate(make_valid_headers(7).tobytes(), timeout=TIMEOUT_SECONDS)
            assert newer.returncode == 0
    wait_for_seen_packets(cluster, 7)


@pytest.mark.parametrize("signal_number, loss_count", [(signal.SIGKILL, 1), (signal.SIGTERM, 0)])
def test_only_a_crash_on_the_pipe_of_a_running_capture_is_a_loss(
        start_cluster, tmp_path, signal_number, loss_count):
    cluster = start_cluster(node_count=1)
    options = ["--spool-dir", tmp_path / "spool"]
    with open_collector(cluster, *options, "-") as collector:
        collector.stdin.write(make_capture(int(time.time()) + 3600, 100))
        collector.stdin.flush()
        wait_for_seen_packets(cluster, 100)
        collector.send_signal(signal_number)
        collector.wait(TIMEOUT_SECONDS)
    for _ in range(2):
        run_collect(cluster, *options, "--input-format", "hdr", "-", input="")
    assert wait_for_seen_packets(cluster, 100 + loss_count)["unknown_losses"] == loss_count


@pytest.mark.skipif(shutil.which("strace") is None, reason="needs strace")
def test_termination_waits_for_a_slow_spool(start_cluster, start_collector, tmp_path):
    cluster = start_cluster(node_count=1)
    (tmp_path / "spool").mkdir()
    cluster.kill_node(0)
    port = find_free_udp_port()
    # Only the first synchronization of a frame is delayed, beyond the shutdown timeout.
    tracer = start_collector(
        cluster.cluster_file, "--spool-dir", tmp_path / "spool", f"udp://:{port}",
        wrapper=[*STRACE_COMMAND, "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=fsync", "-e",
                 "inject=fsync:delay_enter=7s:when=1"])
    wait_for_socket(port)
    SflowAgent(1).send_headers(port, make_valid_headers(500))
    with open(f"/proc/{tracer.pid}/task/{tracer.pid}/children") as children:
        os.kill(int(children.read()), signal.SIGTERM)
    assert b"1 are in the spool" in tracer.communicate(timeout=TIMEOUT_SECONDS)[1]

    cluster.restart_node(0)
    deliver_spool(cluster, tmp_path / "spool")
    assert wait_for_totals(cluster, 500) == [500, 0, 0]


@pytest.mark.skipif(shutil.which("strace") is None, reason="needs strace")
def test_file_deleted_after_the_first_retry_is_a_loss_despite_a_slow_listing(
        start_cluster, start_collector, tmp_path):
    cluster = start_cluster(node_count=1)
    directory = tmp_path / "captures"
    directory.mkdir()
    (directory / "0.pcap").write_bytes(make_capture(1000, 10))
    (directory / "1.pcap").write_bytes(make_capture(1001, 20))
    (directory / "2.pcap").write_bytes(make_capture(1002, 40))
    cluster.kill_node(0)
    # Only the first getdents64 call of each thread is delayed.
    tracer = start_collector(
        cluster.cluster_file, "--follow", directory,
        wrapper=[*STRACE_COMMAND, "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=getdents64",
                 "-e", "inject=getdents64:delay_enter=1s:when=1"])
    assert any(line.startswith(b"retrying") for line in tracer.stderr)
    (directory / "1.pcap").unlink()
    cluster.restart_node(0)
    wait_until(lambda: cluster.api.get_status()["feeds"][0].get("valid_packets", 0) >= 50)
    status = cluster.api.get_status()["feeds"][0]
    assert (status["valid_packets"], status["unknown_losses"]) == (50, 1)


def test_collector_outlives_the_nodes_of_its_cluster_file(start_cluster, start_collector):
    cluster = start_cluster(node_count=3)
    leader = cluster.api.get_status()["feeds"][0]["leader"]
    collector = start_collector(write_cluster_file(cluster, [cluster.nodes[leader]]),
                                "--input-format", "hdr", "-")
    collector.stdin.write(make_valid_headers(10).tobytes())
    wait_for_seen_packets(cluster, 10)
    cluster.kill_node(leader)
    collector.communicate(make_valid_headers(10).tobytes(), timeout=TIMEOUT_SECONDS)
    assert collector.returncode == 0
