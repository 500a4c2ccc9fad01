"""Analysts who saturate the processors do not stop ingest."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from harness.processes import start_trafmat
from harness.reference import HEADER
from known_issues.expected_failures import RUNS_SLOW_TESTS

ANALYST_COUNT = 30
UNSELECTED_FEED = 24


@pytest.fixture
def two_processors():
    processors = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(processors)[:2])
    yield
    os.sched_setaffinity(0, processors)


@pytest.mark.skipif(not RUNS_SLOW_TESTS, reason="needs TRAFMAT_SLOW_TESTS=1")
def test_slow_queries_for_new_windows_do_not_stop_another_feed(two_processors, start_cluster,
                                                               tmp_path):
    cluster = start_cluster("--set", "memory_limit=2GiB", "--set", "worker_threads=2",
                            feed_count=UNSELECTED_FEED + 1)
    api = cluster.api
    headers = np.zeros(100, HEADER)
    headers["source"], headers["destination"] = np.random.default_rng(0).integers(
        0, 2**32, (2, len(headers)))

    def send_queries(analyst):
        while time.monotonic() < end_time:
            api.request_once(
                "GET", f"/v1/query?level=22&at=now&feeds=0-23&top=100&group={16 + analyst % 16}"
                f"&exclude_sources=10.0.{analyst}.0/24")
            time.sleep(1)

    with ThreadPoolExecutor(ANALYST_COUNT) as executor, contextlib.ExitStack() as cleanup:
        simulator = cleanup.enter_context(start_trafmat(
            "simulate", "--cluster", cluster.cluster_file, "--feeds=0-23", "--rate=4M",
            "--rate-spread=3", "--profile=scan,flood,scan,flood,scan,flood,churn",
            "--duration=200s", log_path=tmp_path / "simulate.log"))
        cleanup.callback(simulator.kill)
        while api.request("GET", "/v1/query?level=21&index=0&feeds=0-23").status != 200:
            assert simulator.poll() is None
            time.sleep(0.5)

        end_time = time.monotonic() + 30
        analysts = [executor.submit(send_queries, analyst) for analyst in range(ANALYST_COUNT)]
        sequence = 0
        while time.monotonic() < end_time:
            response = api.request_once(
                "POST", f"/v1/feeds/{UNSELECTED_FEED}/batches?first_sequence={sequence}",
                headers.tobytes())
            assert response.status == 200, response.body
            sequence += len(headers)
            time.sleep(0.05)
    for analyst in analysts:
        analyst.result()
