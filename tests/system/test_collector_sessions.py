"""Collector sessions that outlive their leader, its clock or the cluster's nodes."""

import signal
import time
import types
from pathlib import Path

import pytest
from harness.collection import open_collector, run_collect, wait_for_seen_packets, write_input
from harness.processes import TIMEOUT_SECONDS, wait_until
from promises.machine import Machine, build_shim
from system.test_collector_faults import make_capture, make_valid_headers
from system.test_etcd_loss import site  # noqa: F401
from system.test_spool_recovery import HDR_PIPE


def test_idle_collector_outlives_the_replacement_of_all_nodes(site):  # noqa: F811
    site.create_cluster(node_count=1)
    collector_view = types.SimpleNamespace(cluster_file=site.site / "collector" / "cluster.json")
    with open_collector(collector_view, "--token-file", site.site / "tokens" / "feed-0.token",
                        "--timeout=60s", *HDR_PIPE) as collector:
        site.write_files(4, *site.etcd_option)
        site.start_nodes([1, 2, 3])
        wait_until(lambda: len(site.get_status()["nodes"]) == 4)
        site.run_as("operator", "admin", "drain-node", 0)
        wait_until(lambda: site.get_status()["nodes"][0]["state"] == "drained")
        time.sleep(5)  # Several times the interval of an idle collector's lookups.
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
    content = "\1\1\1\1\2\2\2\2\0"
    run_collect(cluster, *HDR_PIPE, input=content)  # Waits for the takeover.
    machine.control.clock_offset_seconds = 0
    run_collect(cluster, *HDR_PIPE, input=content)
    cluster.kill_node(0)

    with open_collector(cluster, *HDR_PIPE, first_message=b"retrying") as successor:
        time.sleep(3)
        cluster.restart_node(0)
        _, messages = successor.communicate(content.encode(), timeout=TIMEOUT_SECONDS)

    assert successor.returncode == 0, messages


@pytest.mark.parametrize("ending, loss_count", [("crash", 1), ("resumed", 0), ("complete", 0)])
def test_crash_on_a_pipe_without_a_spool_is_a_loss(start_cluster, ending, loss_count):
    cluster = start_cluster(node_count=1)
    start_seconds = int(time.time()) + 3600  # Recent timestamps identify a running capture.
    with open_collector(cluster, "-") as collector:
        write_input(collector, make_capture(start_seconds, 100))
        wait_for_seen_packets(cluster, 100)
        if ending == "complete":
            collector.communicate(timeout=TIMEOUT_SECONDS)
    cluster.kill_node(0)
    cluster.restart_node(0)

    with open_collector(cluster, "-") as collector:
        collector.communicate(
            make_capture(start_seconds, 200) if ending == "resumed"
            else make_capture(start_seconds + 2, 100), timeout=TIMEOUT_SECONDS)

    assert wait_for_seen_packets(cluster, 200)["unknown_losses"] == loss_count
