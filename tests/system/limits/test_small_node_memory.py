"""Small nodes stay within memory_limit under scans."""

import contextlib
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from harness.api import Api
from harness.processes import is_sanitizer_build, start_trafmat, wait_until
from harness.reference import HEADER
from harness.volume import make_records, post_records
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


def test_cells_stay_within_the_smallest_memory_limit_under_scans_with_bytes(start_cluster):
    feed_count = 36
    cluster = start_cluster("--memory-limit", "192MiB", "--set", "worker_threads=2",
                            "--set", "max_cell_count=3", node_count=9, feed_count=feed_count)
    records = make_records(0, 2**18, invalid_share=0)

    def send_scan(feed):
        generator = np.random.default_rng(feed)
        batch = records.copy()
        for sequence in range(0, 2**19, len(batch)):
            batch["source"], batch["destination"] = generator.integers(0, 2**32, (2, len(batch)))
            assert post_records(cluster.api, feed, sequence, batch).status == 200

    def check_window(level, index, top):
        answer = Api(cluster.api.addresses[:1]).query(level=level, index=index, top=top)
        assert answer["valid_packets"] == answer["unique_links"] == feed_count << level

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(send_scan, range(feed_count)))
        # These windows are below the split level, so each evaluation reads their parts.
        for top in (10, 200):
            list(executor.map(check_window, [19, 18, 18], [0, 0, 1], [top] * 3))

    peak_bytes = [node["peak_resident_bytes"] for node in cluster.api.get_status()["nodes"]]
    assert max(peak_bytes) <= 192 << 20 or is_sanitizer_build()


def check_peak_memory(cluster):
    peak_bytes = max(node["peak_resident_bytes"] for node in cluster.api.get_status()["nodes"])
    assert peak_bytes <= 192 << 20 or is_sanitizer_build()


def test_one_link_with_millions_of_services_stays_within_the_smallest_memory_limit(start_cluster):
    cluster = start_cluster("--memory-limit", "192MiB", node_count=1)
    batch = make_records(0, 2**19, invalid_share=0)
    for name, value in {"source": 1, "destination": 2, "protocol": 17, "flags": 0}.items():
        batch[name] = value
    for sequence in range(0, 2**24, len(batch)):
        batch["source_port"], batch["destination_port"] = np.divmod(
            np.arange(sequence, sequence + len(batch)), 2**15)
        assert post_records(cluster.api, 0, sequence, batch).status == 200

    answer = cluster.api.get_json("/v1/drill-down", level=24, index=0, address="0.0.0.0/0")
    assert answer["top_services"]["sent"] == [
        {"protocol": 17, "source_port": 0, "destination_port": port, "packets": 1,
         "bytes": batch["length"][port]} for port in range(10)]
    wait_until(lambda: cluster.api.request(
        "GET", "/v1/report?from=-1h").json.get("valid_packets") == 2**24)
    check_peak_memory(cluster)


def test_restart_with_large_open_frames_stays_within_the_smallest_memory_limit(start_cluster):
    feed_count = 16
    cluster = start_cluster("--memory-limit", "192MiB", node_count=1, feed_count=feed_count)
    headers = np.zeros(2**22, HEADER)
    headers["source"], headers["destination"] = np.random.default_rng(0).integers(
        0, 2**32, (2, len(headers)))
    for feed in range(feed_count):
        assert cluster.api.post_batch(feed, 0, headers).status == 200
    cluster.kill_node(0)
    cluster.restart_node(0)
    assert cluster.api.query(level=17, index=0, feeds=0)["valid_packets"] == 2**17
    check_peak_memory(cluster)
