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
