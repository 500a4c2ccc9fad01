"""Small nodes stay within memory_limit under scans while a peer is paused."""

import contextlib
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.processes import start_trafmat
from known_issues.expected_failures import RUNS_SLOW_TESTS


@pytest.mark.skipif(not RUNS_SLOW_TESTS, reason="needs TRAFMAT_SLOW_TESTS=1")
def test_peers_of_a_paused_node_stay_within_the_smallest_memory_limit(start_cluster, tmp_path):
    cluster = start_cluster("--set", "memory_limit=192MiB", "--set", "worker_threads=2",
                            feed_count=8)
    has_ended = threading.Event()

    def send_queries(level):
        while not has_ended.wait(0.5):
            cluster.api.request_once("GET", f"/v1/query?level={level}&index=open")

    cluster.api.addresses = cluster.api.addresses[:1]
    with ThreadPoolExecutor() as executor, contextlib.ExitStack() as cleanup:
        simulator = cleanup.enter_context(start_trafmat(
            "simulate", "--cluster", cluster.cluster_file, "--rate=8M", "--profile=scan",
            "--duration=200s", log_path=tmp_path / "simulate.log"))
        cleanup.callback(simulator.kill)
        cleanup.callback(has_ended.set)
        analysts = [executor.submit(send_queries, level) for level in (20, 24)]
        time.sleep(10)
        for node, pause_seconds in [(2, 12), (1, 4)]:
            os.kill(cluster.nodes[node]["pid"], signal.SIGSTOP)
            time.sleep(pause_seconds)
            os.kill(cluster.nodes[node]["pid"], signal.SIGCONT)
            time.sleep(8)
        assert simulator.poll() is None
    for analyst in analysts:
        analyst.result()

    peak_bytes = max(node["peak_resident_bytes"] for node in cluster.api.get_status()["nodes"])
    assert peak_bytes <= 192 << 20
