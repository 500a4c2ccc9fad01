"""Slow nodes that keep their roles."""

from known_issues.expected_failures import check_promise, expect_slow_failure
from system.failover.test_starved_node import TILE_COUNT, count_tiles_of_fast_nodes


@expect_slow_failure("a delay that over a quarter of the nodes share marks none as overloaded")
def test_three_slow_nodes_of_eight_lose_their_tiles_within_10_seconds(start_cluster):
    tile_count = count_tiles_of_fast_nodes(start_cluster(node_count=8), fast_node_count=5)

    check_promise(tile_count == TILE_COUNT, f"{tile_count=}")
