"""Collector sessions that outlive their leader, its clock or the cluster's nodes."""

import signal
import time
import types
from pathlib import Path

import pytest
from harness.collection import open_collector, run_collect, wait_for_seen_packets, write_input
from harness.processes import TIMEOUT_SECONDS, wait_until
from promises.machine import Machine, build_shim
from system.collector_streams.test_collector_faults import (
    PCAP_HEADER, make_capture, make_valid_headers)
from system.metadata.test_etcd_loss import site  # noqa: F401
from system.collector_streams.test_spool_recovery import HDR_PIPE


def test_idle_collector_outlives_the_replacement_of_all_nodes(site):  # noqa: F811
    site.create_cluster(node_count=1)
    collector_view = types.SimpleNamespace(cluster_file=site.site / "collector" / "cluster.json")
    with open_collector(collector_view, "--token-file", site.site / "tokens" / "feed-0.token",
                        "--timeout=15s", *HDR_PIPE) as collector:
        site.write_files(4, *site.etcd_option)
        site.start_nodes([1, 2, 3])
        wait_until(lambda: len(site.get_status()["nodes"]) == 4)
        site.run_as("operator", "admin", "drain-node", 0)
        wait_until(lambda: site.get_status()["nodes"][0]["state"] == "drained")
        site.stop_processes("node-0")

        _, messages = collector.communicate(
            make_valid_headers(7).tobytes(), timeout=TIMEOUT_SECONDS)

    assert collector.returncode == 0, messages


def test_older_collector_does_not_fence_an_idle_newer_one_after_a_failover(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.kill_node(0)
    with open_collector(cluster, *HDR_PIPE, first_message=b"retrying") as older:
        older.send_signal(signal.SIGSTOP)
        cluster.restart_node(0)
        with open_collector(cluster, *HDR_PIPE) as newer:
            cluster.kill_node(0)
            cluster.restart_node(0)
            older.send_signal(signal.SIGCONT)
            older.communicate(make_valid_headers(5).tobytes(), timeout=TIMEOUT_SECONDS)

            _, messages = newer.communicate(
                make_valid_headers(7).tobytes(), timeout=TIMEOUT_SECONDS)

    assert newer.returncode == 0, messages


def test_exited_collector_does_not_fence_after_a_clock_correction(
        start_cluster, tmp_path, monkeypatch):
    # No data file is on /proc, so the shim changes only the clock.
    machine = Machine(Path("/proc"), tmp_path / "shim", build_shim(tmp_path))
    machine.control.clock_offset_seconds = 60
    with monkeypatch.context() as patch:
        for name, value in machine.environment.items():
            patch.setenv(name, str(value))
        cluster = start_cluster(node_count=1)
    contents = [f"{source}\1\1\1\2\2\2\2\0" for source in "abc"]
    run_collect(cluster, *HDR_PIPE, input=contents[0])  # Waits for the takeover.
    machine.control.clock_offset_seconds = 0
    run_collect(cluster, *HDR_PIPE, input=contents[1])
    cluster.kill_node(0)

    with open_collector(cluster, *HDR_PIPE, first_message=b"retrying") as successor:
        time.sleep(3)
        cluster.restart_node(0)
        _, messages = successor.communicate(contents[2].encode(), timeout=TIMEOUT_SECONDS)

    assert successor.returncode == 0, messages


def make_running_capture(start_seconds, part_count):
    """Returns 100 packets for each of `part_count` seconds."""
    return PCAP_HEADER + b"".join(
        make_capture(start_seconds + index, 100).removeprefix(PCAP_HEADER)
        for index in range(part_count))


@pytest.mark.parametrize("is_resumed", [False, True])
def test_crash_on_a_pipe_without_a_spool_is_a_loss(start_cluster, is_resumed):
    cluster = start_cluster(node_count=1)
    start_seconds = int(time.time()) + 3600  # Recent timestamps identify a running capture.
    with open_collector(cluster, "-") as collector:
        write_input(collector, make_capture(start_seconds, 100))
        wait_for_seen_packets(cluster, 100)
        cluster.kill_node(0)
        write_input(collector, make_capture(start_seconds + 1, 100).removeprefix(PCAP_HEADER))
    cluster.restart_node(0)

    with open_collector(cluster, "-") as collector:
        collector.communicate(
            make_running_capture(start_seconds, 2) if is_resumed
            else make_capture(start_seconds + 2, 100), timeout=TIMEOUT_SECONDS)

    assert wait_for_seen_packets(cluster, 200)["unknown_losses"] == (0 if is_resumed else 1)


@pytest.mark.parametrize("ending, loss_count", [
    ("crash", 1), ("complete", 0), ("outage", 0), ("saved_copy", 0), ("partial_copy", 1)])
def test_acknowledged_pipe_is_a_loss_only_if_its_end_is_unknown(
        start_cluster, tmp_path, ending, loss_count):
    cluster = start_cluster(node_count=1)
    start_seconds = int(time.time()) + 3600
    with open_collector(cluster, "-") as collector:
        write_input(collector, make_capture(start_seconds, 100))
        wait_for_seen_packets(cluster, 100)
        if ending == "outage":
            assert any(line.startswith(b"100 packets acknowledged") for line in collector.stderr)
            cluster.kill_node(0)
            collector.stdin.close()
            time.sleep(6)
            cluster.restart_node(0)
            assert collector.wait(TIMEOUT_SECONDS) == 0
        elif ending == "complete":
            collector.communicate(timeout=TIMEOUT_SECONDS)
    if ending.endswith("copy"):
        path = tmp_path / "saved.pcap"
        path.write_bytes(make_capture(start_seconds, 100 if ending == "saved_copy" else 50))
        run_collect(cluster, path, check=ending == "saved_copy")
    cluster.kill_node(0)
    cluster.restart_node(0)

    with open_collector(cluster, "-") as collector:
        collector.communicate(make_capture(start_seconds + 2, 100), timeout=TIMEOUT_SECONDS)

    assert wait_for_seen_packets(cluster, 200)["unknown_losses"] == loss_count


def test_timeout_ends_the_report_of_the_end_of_a_pipe(start_cluster):
    cluster = start_cluster(node_count=1)
    with open_collector(cluster, "--timeout=5s", "-") as collector:
        write_input(collector, make_capture(int(time.time()) + 3600, 100))
        assert any(line.startswith(b"100 packets acknowledged") for line in collector.stderr)
        cluster.kill_node(0)
        _, messages = collector.communicate(timeout=TIMEOUT_SECONDS)

    assert collector.returncode == 0 and b"the end of the capture is not" in messages
