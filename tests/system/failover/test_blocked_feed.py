"""Queries of a feed that waits for its takeover must not fail those of other feeds."""

import itertools
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.api import Api
from harness.processes import wait_until
from harness.reference import make_headers
from known_issues.expected_failures import RUNS_SLOW_TESTS

ANALYST_COUNT = 200
WINDOW_COUNT = 10
FEED_COUNT = 6


def list_refusal_times(start_cluster):
    """Returns when a healthy feed's queries were refused, in seconds since the first query."""
    cluster = start_cluster("--set", "memory_limit=1GiB", node_count=5, feed_count=FEED_COUNT)
    for feed in range(FEED_COUNT):
        cluster.api.send_headers(feed, make_headers(feed, WINDOW_COUNT << 17, invalid_share=0),
                                 batch_size=20_000)
    status = wait_until(lambda: (status := cluster.api.get_status())["healthy"] and status)
    time.sleep(3)
    for _ in range(50):  # Every node learns that the windows are sealed.
        cluster.api.query(level=17)

    def list_feeds(nodes, is_blocked):
        return [entry["feed"] for entry in status["feeds"]
                if (nodes <= set(entry["replicas"])) == is_blocked
                and (entry["leader"] in nodes) == is_blocked]

    killed_nodes = next(nodes for nodes in map(set, itertools.combinations(range(5), 2))
                        if list_feeds(nodes, True) and list_feeds(nodes, False)
                        and not nodes <= set(status["publisher"]["replicas"]))
    blocked_feed, other_feed = list_feeds(killed_nodes, True)[0], list_feeds(killed_nodes, False)[0]
    for node in killed_nodes:  # Both fail at once.
        os.kill(cluster.nodes[node]["pid"], signal.SIGSTOP)
    for node in killed_nodes:
        cluster.kill_node(node)
    api = Api([node["http_address"] for node in cluster.nodes if node["id"] not in killed_nodes],
              cluster.read_token("operator"))
    time.sleep(6)
    start_time = time.monotonic()

    def send_queries(feed):
        refusal_times = []
        while (elapsed := time.monotonic() - start_time) < 20:
            response = api.request_once(
                "GET", f"/v1/query?level=17&feeds={feed}&index={random.randrange(WINDOW_COUNT)}"
                f"&exclude_sources=1.2.{random.randrange(256)}.{random.randrange(256)}")
            refusal_times += [elapsed] * (response.status != 200)
            time.sleep(0.5)
        return refusal_times

    feeds = [other_feed] * 3 + [blocked_feed] * ANALYST_COUNT
    with ThreadPoolExecutor(len(feeds)) as executor:
        return sum(list(executor.map(send_queries, feeds))[:3], [])


@pytest.mark.skipif(not RUNS_SLOW_TESTS, reason="needs TRAFMAT_SLOW_TESTS=1")
def test_blocked_feed_causes_no_lasting_refusal_for_other_feeds(start_cluster):
    assert max(list_refusal_times(start_cluster), default=0) < 8
