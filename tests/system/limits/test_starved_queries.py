"""Three nodes that share one processor answer large open windows."""

import contextlib
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.processes import run_trafmat, start_trafmat
from known_issues.expected_failures import RUNS_SLOW_TESTS

pytestmark = pytest.mark.skipif(not RUNS_SLOW_TESTS, reason="needs TRAFMAT_SLOW_TESTS=1")


@contextlib.contextmanager
def use_one_processor():
    processors = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {min(processors)})
    try:
        yield
    finally:
        os.sched_setaffinity(0, processors)


@contextlib.contextmanager
def run_analysts(api, count, draw_parameters):
    has_ended = threading.Event()

    def send_queries(generator):
        while not has_ended.wait(0.2):
            with contextlib.suppress(OSError):
                api.request_once("GET", "/v1/windows?level=27")  # Moves the open cut.
                api.request_once("GET", f"/v1/query?{draw_parameters(generator)}")

    with ThreadPoolExecutor(count) as executor:
        for seed in range(count):
            executor.submit(send_queries, random.Random(seed))
        try:
            yield
        finally:
            has_ended.set()


@contextlib.contextmanager
def send_traffic(cluster, log_path, profiles, initial_seconds):
    arguments = ["simulate", "--cluster", cluster.cluster_file, "--profile", profiles, "--seed", 1]
    run_trafmat(*arguments, "--rate", "10M", "--duration", f"{initial_seconds}s")
    with start_trafmat(*arguments, "--rate", "300k", "--duration", "600s",
                       log_path=log_path) as sender:
        try:
            yield
        finally:
            sender.kill()


def time_open_query(api, level):
    start_time = time.monotonic()
    api.query(level=level, index="open")
    return time.monotonic() - start_time


def test_level_27_is_answered_within_15_seconds_of_a_restart(start_cluster, tmp_path):
    with use_one_processor():
        cluster = start_cluster("--set", "memory_limit=256MiB", feed_count=4)

    def draw_parameters(generator):
        return f"level={generator.randint(17, 27)}&" + generator.choice(
            ["index=open", "at=now", "index=latest", f"feeds={generator.randrange(4)}"])

    with (send_traffic(cluster, tmp_path / "simulate.log", "scan,scan,backbone", 10),
          run_analysts(cluster.api, 12, draw_parameters)):
        time.sleep(5)
        cluster.kill_node(1)
        time.sleep(2)
        with use_one_processor():
            cluster.restart_node(1)
        assert time_open_query(cluster.api, 27) <= 15


def test_open_level_25_does_not_wait_for_a_slow_level_27(start_cluster, tmp_path):
    with use_one_processor():
        cluster = start_cluster("--set", "memory_limit=1GiB")

    with (send_traffic(cluster, tmp_path / "simulate.log", "scan", 12),
          run_analysts(cluster.api, 1, lambda _: "level=27&index=open")):
        end_time = time.monotonic() + 20
        while time.monotonic() < end_time:
            cluster.api.get_json("/v1/windows", level=27)
            assert time_open_query(cluster.api, 25) <= 5
