"""Overloaded nodes that also serve analysts answer sealed windows late."""

import json
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from harness.processes import BINARY, start_trafmat
from known_issues.expected_failures import check_promise, expect_slow_failure
from known_issues.test_time_limits import MAX_SEAL_SECONDS, run_program

LEVEL = 22


@expect_slow_failure("a query is sometimes late although its feeds pause")
def test_overloaded_nodes_answer_two_analysts_within_5_seconds(start_cluster, tmp_path):
    processors = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {min(processors)})
    try:
        cluster = start_cluster("--set", "worker_threads=1", "--set", "memory_limit=512MiB",
                                node_count=5, feed_count=4)
    finally:
        os.sched_setaffinity(0, processors)
    deadline = time.monotonic() + 60

    def measure_max_latency(top_count):
        latencies = {}
        while time.monotonic() < deadline:
            feeds = cluster.api.get_status()["feeds"]
            index = (min(feed.get("valid_packets", 0) for feed in feeds) >> LEVEL) - 1
            start_time = time.monotonic()
            if index >= 0 and index not in latencies:
                cluster.api.query(level=LEVEL, index=index, top=top_count)
                latencies[index] = time.monotonic() - start_time
            time.sleep(0.3)
        return max(latencies.values())

    with start_trafmat("simulate", "--cluster", cluster.cluster_file, "--profile", "scan", "--rate",
                       "40M", "--duration", "60s", log_path=tmp_path / "simulate.log") as sender:
        try:
            with ThreadPoolExecutor() as executor:
                seconds = max(executor.map(measure_max_latency, [10, 200]))
        finally:
            sender.kill()
    check_promise(seconds <= MAX_SEAL_SECONDS, f"an answer took {seconds:.1f} s")


@expect_slow_failure("an admitted costly query delays the later queries of its connection")
def test_newest_merged_windows_take_under_2_seconds_in_an_overload(tmp_path):
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
    try:
        report = json.loads(run_program(
            ["taskset", "--cpu-list", cores, BINARY, "bench", "reference", "--nodes=4",
             "--feeds=12", "--rate=45M", "--duration=30s", "--memory-limit=2GiB", "--checks=0",
             "--format=json", "--data-dir", tmp_path], timeout_seconds=300))
    finally:
        shutil.rmtree(tmp_path)

    (row,) = (row for row in report["query_latency"] if row["class"] == "newest_merged")
    check_promise(row["p99_ms"] is not None and row["p99_ms"] < 2000, row)
