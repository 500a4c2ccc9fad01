"""Reads of parts stay within memory_limit on traffic in which no link repeats."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from harness.processes import is_sanitizer_build
from harness.reference import HEADER

NODE_COUNT = 6
MEMORY_LIMIT_BYTES = 192 << 20
BATCH_SIZE = 1 << 21
PACKET_COUNT = 1 << 25


def query_concurrently(cluster):
    windows = [(level, index * (PACKET_COUNT >> level) // 16)
               for level in (17, 19, 21) for index in range(16)]
    with ThreadPoolExecutor(len(windows)) as executor:
        answers = executor.map(
            lambda window: cluster.api.query(level=window[0], index=window[1]), windows)
        assert [answer["unique_links"] for answer in answers] == [
            1 << level for level, _ in windows]


@pytest.mark.skipif(is_sanitizer_build(), reason="a sanitizer has its own allocator")
def test_restarted_owners_of_moved_tiles_stay_within_the_limit(start_cluster):
    cluster = start_cluster("--memory-limit", MEMORY_LIMIT_BYTES, node_count=NODE_COUNT)
    headers = np.zeros(BATCH_SIZE, HEADER)
    for sequence in range(0, PACKET_COUNT, BATCH_SIZE):
        headers["destination"] = np.arange(sequence, sequence + BATCH_SIZE)
        assert cluster.api.post_batch(0, sequence, headers).status == 200
    # The nodes that stop last take over the tiles of the others, whose parts they then read.
    for node in range(NODE_COUNT):
        cluster.kill_node(node)
    for node in range(NODE_COUNT):
        cluster.restart_node(node)

    query_concurrently(cluster)

    nodes = cluster.api.get_status()["nodes"]
    assert all(node["parts"] > 0 for node in nodes)
    assert max(node["peak_resident_bytes"] for node in nodes) <= MEMORY_LIMIT_BYTES
