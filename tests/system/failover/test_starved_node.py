"""Nodes that are slow, but responsive enough to stay members."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.processes import SOURCE_DIRECTORY, wait_until
from known_issues.expected_failures import RUNS_SLOW_TESTS

TILE_COUNT = 4096


@contextlib.contextmanager
def repeat_in_background(action):
    stop_event = threading.Event()

    def repeat_action():
        while not stop_event.is_set():
            action()

    with ThreadPoolExecutor() as executor:
        future = executor.submit(repeat_action)
        try:
            yield
        finally:
            stop_event.set()
        future.result()


def test_starved_publisher_loses_its_role(start_cluster):
    cluster = start_cluster(node_count=3)
    publisher = cluster.api.get_status()["publisher"]["leader"]

    def throttle_node():
        os.kill(cluster.nodes[publisher]["pid"], signal.SIGSTOP)
        time.sleep(0.25)
        os.kill(cluster.nodes[publisher]["pid"], signal.SIGCONT)
        time.sleep(0.01)

    with repeat_in_background(throttle_node):
        wait_until(lambda: cluster.api.get_status()["publisher"]["leader"] != publisher)


def count_tiles_of_fast_nodes(cluster, fast_node_count):
    """Throttles all but the first `fast_node_count` nodes for 10 s before it counts."""
    cluster.api.addresses = cluster.api.addresses[:fast_node_count]

    def throttle_nodes():
        for signal_number, seconds in [(signal.SIGSTOP, 0.25), (signal.SIGCONT, 0.01)]:
            for node in cluster.nodes[fast_node_count:]:
                os.kill(node["pid"], signal_number)
            time.sleep(seconds)

    with repeat_in_background(throttle_nodes):
        time.sleep(10)
        nodes = cluster.api.get_status()["nodes"]
    return sum(node.get("tiles", 0) for node in nodes[:fast_node_count])


@pytest.mark.skipif(not RUNS_SLOW_TESTS, reason="needs TRAFMAT_SLOW_TESTS=1")
def test_two_slow_nodes_of_eight_lose_their_tiles_within_10_seconds(start_cluster):
    assert count_tiles_of_fast_nodes(start_cluster(node_count=8), fast_node_count=6) == TILE_COUNT


@pytest.mark.skipif(not RUNS_SLOW_TESTS, reason="needs TRAFMAT_SLOW_TESTS=1")
def test_three_slow_nodes_of_eight_lose_their_tiles_within_10_seconds(start_cluster):
    assert count_tiles_of_fast_nodes(start_cluster(node_count=8), fast_node_count=5) == TILE_COUNT


@pytest.mark.skipif(not RUNS_SLOW_TESTS, reason="needs TRAFMAT_SLOW_TESTS=1")
def test_slow_leader_of_the_only_active_feed_loses_it_within_10_seconds(tmp_path):
    outcome = subprocess.check_output(
        ["env", f"PYTHONPATH={SOURCE_DIRECTORY / 'tests'}", "unshare", "--map-root-user", "--net",
         "--mount", "--pid", "--mount-proc", "--kill-child", sys.executable, "-m",
         "system.failover.congested_link", tmp_path], text=True, timeout=600).strip()

    assert outcome == "moved"
