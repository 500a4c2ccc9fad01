"""A large evaluation saturates the links of all nodes."""

import contextlib
import time
from urllib.parse import urlencode

import numpy as np
from harness.metrics import sum_counter
from harness.reference import HEADER
from known_issues.expected_failures import check_promise, expect_slow_failure
from known_issues.private_network import run_scenario, start_local_cluster

LEVEL = 23
BATCH_SIZE = 2**20
NODE_COUNT = 5  # With fewer, one node has all packets, and a hedge needs no link.
EXCHANGE_SECONDS = 90


def query_on_slow_links(directory):
    """Returns the last status of a query that is repeated for twice the time of its exchange."""
    cluster, connect_as = start_local_cluster(directory, NODE_COUNT, {})
    apis = [connect_as("operator", node) for node in range(NODE_COUNT)]
    generator = np.random.default_rng(0)
    headers = np.zeros(BATCH_SIZE, HEADER)
    for sequence in range(0, 2**LEVEL, BATCH_SIZE):
        headers["source"], headers["destination"] = generator.integers(0, 2**32, (2, BATCH_SIZE))
        assert connect_as("feed-0", 0).post_batch(0, sequence, headers).status == 200
    time.sleep(15)  # The publisher evaluates the windows and their intervals.
    parameters = {"level": LEVEL, "index": 0, "feeds": 0, "metrics": "all"}
    initial_bytes = sum_counter(apis, "rpc_response_bytes_total")
    apis[0].query(**parameters, exclude_sources="0.0.0.1")
    node_bytes = (sum_counter(apis, "rpc_response_bytes_total") - initial_bytes) / NODE_COUNT
    target = "/v1/query?" + urlencode(parameters | {"exclude_sources": "0.0.0.2"})

    with contextlib.ExitStack() as stack:
        for host in cluster.node_hosts:
            stack.enter_context(
                cluster.network.limit_bandwidth(host, 8e-6 * node_bytes / EXCHANGE_SECONDS))
        deadline = time.monotonic() + 2 * EXCHANGE_SECONDS
        while ((status := apis[0].request_once("GET", target).status) == 503
               and time.monotonic() < deadline):
            time.sleep(1)
    return status


@expect_slow_failure("an evaluation starts again after 60 s")
def test_query_on_saturated_links_takes_under_twice_its_exchange(tmp_path):
    status = run_scenario(query_on_slow_links, tmp_path)

    assert status in (200, 503)
    check_promise(status == 200, f"no answer after {2 * EXCHANGE_SECONDS} s")
