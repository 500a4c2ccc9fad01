"""A large evaluation saturates the links of all nodes."""

import contextlib
import time

import numpy as np
from harness.metrics import sum_counter
from harness.reference import HEADER
from known_issues.expected_failures import check_promise, expect_slow_failure
from known_issues.private_network import run_scenario, start_local_cluster

LEVEL = 23
BATCH_SIZE = 2**20
MEGABITS_PER_SECOND = 1.5  # The exchange then takes about 85 s.
QUERY_TIMEOUT_SECONDS = 300


def measure_exchanged_bytes(directory):
    """Returns the last status and the RPC bytes of a query: on fast links, then on slow ones."""
    cluster, connect_as = start_local_cluster(directory, 3, {})
    apis = [connect_as("operator", node) for node in range(3)]
    generator = np.random.default_rng(0)
    headers = np.zeros(BATCH_SIZE, HEADER)
    for sequence in range(0, 2**LEVEL, BATCH_SIZE):
        headers["source"], headers["destination"] = generator.integers(0, 2**32, (2, BATCH_SIZE))
        assert connect_as("feed-0", 0).post_batch(0, sequence, headers).status == 200
    time.sleep(15)  # The publisher evaluates the windows and their intervals.

    def run_query(excluded_address, limited_hosts):
        target = (f"/v1/query?level={LEVEL}&index=0&feeds=0&metrics=all"
                  f"&exclude_sources={excluded_address}")
        initial_bytes = sum_counter(apis, "rpc_response_bytes_total")
        with contextlib.ExitStack() as stack:
            for host in limited_hosts:
                stack.enter_context(cluster.network.limit_bandwidth(host, MEGABITS_PER_SECOND))
            deadline = time.monotonic() + QUERY_TIMEOUT_SECONDS
            while ((status := apis[0].request_once("GET", target).status) == 503
                   and time.monotonic() < deadline):
                time.sleep(1)
        return status, sum_counter(apis, "rpc_response_bytes_total") - initial_bytes

    return run_query("0.0.0.1", []), run_query("0.0.0.2", cluster.node_hosts)


@expect_slow_failure("an evaluation starts again after 60 s")
def test_query_on_saturated_links_exchanges_its_totals_once(tmp_path):
    (fast_status, fast_bytes), (status, slow_bytes) = run_scenario(
        measure_exchanged_bytes, tmp_path)

    assert fast_status == 200
    check_promise(status == 200 and slow_bytes < 1.3 * fast_bytes,
                  f"{status=} {slow_bytes=} {fast_bytes=}")
