"""A slow node keeps its roles while the limit on overloaded nodes is reached."""

import os
import signal
import time
from collections.abc import Callable

from harness.cluster import Cluster
from known_issues.expected_failures import check_promise, expect_slow_failure
from system.failover.test_starved_node import repeat_in_background

TILE_COUNT = 4096


@expect_slow_failure("at most one node in eight, rounded up, is marked overloaded")
def test_two_slow_nodes_of_eight_lose_their_tiles_within_10_seconds(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(node_count=8)
    cluster.api.addresses = cluster.api.addresses[:6]

    def throttle_nodes() -> None:
        for signal_number, seconds in [(signal.SIGSTOP, 0.25), (signal.SIGCONT, 0.01)]:
            for node in cluster.nodes[6:]:
                os.kill(node["pid"], signal_number)
            time.sleep(seconds)

    with repeat_in_background(throttle_nodes):
        time.sleep(10)
        tile_counts = [node.get("tiles", 0) for node in cluster.api.get_status()["nodes"]]

    check_promise(sum(tile_counts[:6]) == TILE_COUNT, f"{tile_counts=}")
