"""Queries of a feed whose leader is unreachable hold no evaluation slot."""

import json
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.api import Api
from harness.processes import suspend_process, wait_until
from harness.reference import make_headers
from known_issues.expected_failures import RUNS_SLOW_TESTS

WINDOW_COUNT = 20
BLOCKED_ANALYST_COUNT = 100
WINDOW_TARGET = "/v1/query?level=17&feeds={feed}&index={index}&exclude_sources={address}"


def list_statuses_of_other_feed(start_cluster, blocked_target, other_target=WINDOW_TARGET):
    cluster = start_cluster("--set", "memory_limit=1GiB", node_count=3, feed_count=3)
    for feed in range(3):
        headers = make_headers(feed, WINDOW_COUNT << 17, invalid_share=0)
        cluster.api.send_headers(feed, headers, batch_size=10**6)
    wait_until(lambda: cluster.api.get_status()["healthy"])
    status = cluster.api.get_status()
    leaders = [feed["leader"] for feed in status["feeds"]]
    paused_node = next(node for node in leaders if node != status["publisher"]["leader"])
    other_feed = next(feed for feed, node in enumerate(leaders) if node != paused_node)
    paused_feed = leaders.index(paused_node)
    api = Api([node["http_address"] for node in cluster.nodes if node["id"] != paused_node],
              cluster.read_token("operator"))
    for index in range(WINDOW_COUNT):
        for variant in range(12):
            window = {"level": 17, "feeds": paused_feed, "index": index}
            api.query(**window, exclude_sources=f"9.9.9.{variant}", metrics="all")
            api.get_json("/v1/drill-down", **window, address=f"9.9.9.{variant}")
    pids = [member["pid"] for member in json.loads(cluster.cluster_file.read_text())["etcd"]]
    pids.append(cluster.nodes[paused_node]["pid"])
    deadline = time.monotonic() + 20

    def collect_statuses(feed):
        statuses = []
        while time.monotonic() < deadline:
            target = blocked_target if feed == paused_feed else other_target
            statuses.append(api.request_once("GET", target.format(
                feed=feed, index=random.randrange(WINDOW_COUNT),
                address=f"1.2.{random.randrange(256)}.{random.randrange(256)}")).status)
            time.sleep(0.5)
        return statuses

    feeds = [other_feed] * 3 + [paused_feed] * BLOCKED_ANALYST_COUNT
    try:
        for pid in pids:
            suspend_process(pid)
        time.sleep(2)
        with ThreadPoolExecutor(len(feeds)) as executor:
            statuses = sum(list(executor.map(collect_statuses, feeds))[:3], [])
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    return statuses


@pytest.mark.skipif(not RUNS_SLOW_TESTS, reason="needs TRAFMAT_SLOW_TESTS=1")
@pytest.mark.parametrize("blocked_target", [
    WINDOW_TARGET, "/v1/query?from=-5m&feeds={feed}", "/v1/query?from=-5m",
    "/v1/history?level=17&feeds={feed}", "/v1/report?feeds={feed}"])
def test_queries_of_an_unreachable_feed_cause_no_refusal_for_other_feeds(
        start_cluster, blocked_target):
    assert 429 not in list_statuses_of_other_feed(start_cluster, blocked_target)
