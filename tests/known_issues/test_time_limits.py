"""Promised times and memory limits that small nodes, overload or faults exceed."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from harness.processes import BINARY, SOURCE_DIRECTORY
from harness.reference import HEADER
from known_issues.expected_failures import check_promise, expect_slow_failure

BATCH_SIZE = 2**19
MAX_SEAL_SECONDS = 5


def run_program(arguments, timeout_seconds):
    """Returns the standard output. Kills the program's descendants after a timeout."""
    with subprocess.Popen(list(map(str, arguments)), stdout=subprocess.PIPE, text=True,
                          start_new_session=True) as process:
        try:
            return process.communicate(timeout=timeout_seconds)[0]
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def send_window_of_random_links(api):
    generator = np.random.default_rng(0)
    headers = np.zeros(BATCH_SIZE, HEADER)
    for sequence in range(0, 2**27, BATCH_SIZE):
        headers["source"], headers["destination"] = generator.integers(0, 2**32, (2, BATCH_SIZE))
        assert api.post_batch(0, sequence, headers).status == 200


@expect_slow_failure("a small node evaluates a large window with two threads")
def test_large_window_on_small_nodes_is_answered_within_5_seconds(start_cluster):
    api = start_cluster("--set", "memory_limit=192MiB", node_count=1).api
    send_window_of_random_links(api)

    seal_time = time.monotonic()
    api.query(level=27, index=0, metrics="all")
    seconds = time.monotonic() - seal_time

    check_promise(seconds <= MAX_SEAL_SECONDS, f"the answer took {seconds:.1f} s")


@expect_slow_failure("a rebuild on an eighth of a core takes over 120 s")
def test_eight_nodes_on_one_core_recover_within_120_seconds(tmp_path):
    report = run_program(
        ["taskset", "--cpu-list", min(os.sched_getaffinity(0)),
         SOURCE_DIRECTORY / "scripts" / "check-promises.sh", "run", tmp_path, "--nodes=8",
         "--seed=105", "--random-faults=72"], timeout_seconds=3 * 3600)

    (verdict,) = re.findall(r"^recovery +(.*)", report, re.MULTILINE)
    check_promise(verdict == "ok", report)


@expect_slow_failure("queries or collectors fall behind")
@pytest.mark.parametrize("arguments", [
    pytest.param(["crash", "--rate=360M"], id="node_loss"),
    pytest.param(["rolling-restart", "--rate=200M"], id="rolling_restart"),
    pytest.param(["resize", "--rate=200M"], id="resize"),
    pytest.param(["scanner", "--rate=96M", "--duration=48s", "--seed=7"], id="scanner"),
    pytest.param(["reference", "--feeds=1024", "--rate=50M", "--duration=60s"], id="many_feeds"),
    pytest.param(["reference", "--analysts=3000", "--rate=200M"], id="many_analysts"),
    pytest.param(["scan-memory"], id="simultaneous_scans"),
    pytest.param(["exchange"], id="full_rate"),
    pytest.param(["reference", "--nodes=400", "--memory-limit=384MiB", "--feeds=64", "--rate=200M"],
                 id="400_nodes")])
def test_benchmark_meets_its_time_limits(tmp_path, arguments):
    try:
        report = json.loads(run_program(
            [BINARY, "bench", *arguments, "--checks=0", "--format=json", "--data-dir", tmp_path],
            timeout_seconds=1800))
    finally:
        shutil.rmtree(tmp_path)

    violations = [row for row in report["violations"] if row["kind"] == "timing"]
    check_promise(not violations, violations)


@expect_slow_failure("400 saturated nodes spend their processors on connections and scans")
def test_400_overloaded_nodes_keep_their_goodput(tmp_path):
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:16]))
    try:
        report = json.loads(run_program(
            ["taskset", "--cpu-list", cores, BINARY, "bench", "overload", "--nodes=400",
             "--rate=16M", "--duration=60s", "--memory-limit=192MiB", "--analysts=60",
             "--checks=0", "--format=json", "--data-dir", tmp_path], timeout_seconds=1800))
    finally:
        shutil.rmtree(tmp_path)

    overload = report["overload"]
    check_promise(overload["backlog_goodput_percent"] >= 80
                  and overload["live_nodes_marked_down"] == 0, overload)


@expect_slow_failure("costly analysts delay the queries of others")
def test_costly_analysts_leave_other_queries_under_1_second(tmp_path):
    report = json.loads(run_program(
        [sys.executable, SOURCE_DIRECTORY / "bench" / "interference.py", "costly",
         "--binary", BINARY, "--data-dir", tmp_path], timeout_seconds=900))

    latencies = report["query_p99_ms"]  # A refusal's latency is null.
    check_promise(all(value is not None and value < 1000 for value in latencies.values()),
                  latencies)


def check_small_nodes_under_faults(output_directory, promise):
    report = run_program(
        [SOURCE_DIRECTORY / "scripts" / "check-promises.sh", "run", output_directory, "--seed=12",
         "--random-faults=40", "--scans", "--set", "memory_limit=256MiB"], timeout_seconds=3600)

    (verdict,) = re.findall(rf"^{promise} +(.*)", report, re.MULTILINE)
    check_promise(verdict == "ok", report)


@expect_slow_failure("a node of 256 MiB can exceed it under faults and scans")
def test_small_nodes_stay_within_their_memory_limit_under_faults(tmp_path):
    check_small_nodes_under_faults(tmp_path, "bounded_memory")


@expect_slow_failure("rebuilds beside queries on saturated processors take over 120 s")
def test_small_nodes_recover_within_120_seconds_under_faults(tmp_path):
    check_small_nodes_under_faults(tmp_path, "recovery")


@expect_slow_failure("the bounds of the jobs, requests and layers can add up to more than 192 MiB")
def test_largest_batches_stay_within_the_smallest_memory_limit(start_cluster):
    api = start_cluster("--set", "memory_limit=192MiB", feed_count=3).api

    def send_batches(feed):
        generator = np.random.default_rng(feed)
        headers = np.zeros(2**22, HEADER)
        for sequence in range(0, 5 * len(headers), len(headers)):
            headers["source"], headers["destination"] = generator.integers(0, 2**32, (2, 2**22))
            assert api.post_batch(feed, sequence, headers).status == 200

    with ThreadPoolExecutor() as executor:
        senders = [executor.submit(send_batches, feed) for feed in range(3)]
        while not all(sender.done() for sender in senders):
            for level in (20, 23):
                api.request("GET", f"/v1/query?level={level}&index=open&metrics=all")
            time.sleep(0.5)
    for sender in senders:
        sender.result()

    peak_bytes = max(node["peak_resident_bytes"] for node in api.get_status()["nodes"])
    check_promise(peak_bytes <= 192 << 20, f"{peak_bytes=}")
