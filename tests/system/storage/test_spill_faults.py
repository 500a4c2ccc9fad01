"""Queries that need spill files continue while one node cannot write any."""

from pathlib import Path

import numpy as np
from harness.processes import wait_until
from harness.reference import HEADER

LEVEL = 25
BATCH_SIZE = 1 << 20
FAULTY_NODE = 2


def test_node_that_cannot_spill_loses_its_tiles(start_cluster):
    cluster = start_cluster("--memory-limit", "192MiB", node_count=3)
    (Path(cluster.nodes[FAULTY_NODE]["data_directory"]) / "spill").write_text("not a directory")
    headers = np.zeros(BATCH_SIZE, HEADER)
    for sequence in range(0, 1 << LEVEL, BATCH_SIZE):
        headers["destination"] = np.arange(sequence, sequence + BATCH_SIZE)
        headers["source"] = headers["destination"] * 2654435761
        assert cluster.api.post_batch(0, sequence, headers).status == 200

    def is_answered_without_faulty_node():
        assert cluster.api.query(level=LEVEL, index=0, feeds=0)["unique_links"] == 1 << LEVEL
        return cluster.api.get_status()["nodes"][FAULTY_NODE]["tiles"] == 0

    wait_until(is_answered_without_faulty_node)


def test_query_is_answered_while_two_of_five_nodes_cannot_spill(start_cluster):
    cluster = start_cluster("--memory-limit", "192MiB", node_count=5)
    for node in cluster.nodes[3:]:
        (Path(node["data_directory"]) / "spill").write_text("not a directory")
    generator = np.random.default_rng(0)
    headers = np.zeros(BATCH_SIZE, HEADER)
    for index in range(64):
        for field in ("source", "destination"):
            headers[field] = generator.integers(1 << 32, size=BATCH_SIZE)
        assert cluster.api.post_batch(0, index * BATCH_SIZE, headers).status == 200

    def is_answered():
        response = cluster.api.request_once("GET", "/v1/query?level=26&index=0&feeds=0")
        assert response.status in (200, 503) and b"cannot spill" not in response.body, response.body
        return response.status == 200

    wait_until(is_answered)
