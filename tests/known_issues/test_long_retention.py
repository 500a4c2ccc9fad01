"""Costs that grow with the retained data."""

import re

import numpy as np
from harness.api import Api
from harness.processes import wait_until
from harness.reference import HEADER
from known_issues.expected_failures import check_promise, expect_slow_failure

BATCH_SIZE = 2**20


@expect_slow_failure("a job keeps the index of its spilled links in memory")
def test_any_retained_range_is_answered(start_cluster):
    api = start_cluster("--set", "memory_limit=192MiB", node_count=1).api
    generator = np.random.default_rng(0)
    headers = np.zeros(BATCH_SIZE, HEADER)
    for sequence in range(0, 3 * 2**27, BATCH_SIZE):
        headers["source"], headers["destination"] = generator.integers(0, 2**32, (2, BATCH_SIZE))
        assert api.post_batch(0, sequence, headers).status == 200
    response = api.request("GET", "/v1/query?from=-1d")
    check_promise(response.status == 200, response.body)


@expect_slow_failure("a restart makes the leaders list every retained part again")
def test_restart_with_an_intact_disk_lists_no_old_part(start_cluster):
    cluster = start_cluster(node_count=5)
    api = Api(cluster.api.addresses[:1])
    headers = np.zeros(2**17, HEADER)
    headers["source"] = np.arange(len(headers))
    for index in range(2000):
        assert api.post_batch(0, index * len(headers), headers).status == 200

    def restart_node_and_count_listed_bytes():
        cluster.kill_node(4)
        wait_until(lambda: api.get_status()["nodes"][4]["state"] == "down")
        cluster.restart_node(4)
        wait_until(lambda: api.get_status()["healthy"])
        return float(re.search(r'rpc_response_bytes_total{method="part.audit"} (.*)',
                               api.request("GET", "/metrics").body.decode())[1])

    first_byte_count = restart_node_and_count_listed_bytes()
    byte_count = restart_node_and_count_listed_bytes() - first_byte_count
    part_count = api.get_status()["nodes"][0]["parts"]
    check_promise(byte_count < part_count, f"{byte_count=} {part_count=}")
