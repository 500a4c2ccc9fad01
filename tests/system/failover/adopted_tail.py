"""Erases the two members of seven nodes that survived a takeover, and checks the adopted batch.

Must be the first process of private network, mount and PID namespaces. argv[1] is a directory.
"""

import json
import sys
import threading
import time
from pathlib import Path
from random import Random

from harness.processes import wait_until
from harness.reference import check_answer, make_headers
from promises.connection import Connection, Site
from promises.history import HistoryWriter
from promises.local_cluster import LocalCluster
from promises.machine import NORMAL_SYNC_DELAY_US

HEADERS = make_headers(1, 1 << 17, invalid_share=0)
TAIL_BEGIN = len(HEADERS) - 1000


class RevertingRandom(Random):
    """Makes a power loss revert every unsynchronized sector."""

    def choice(self, values):
        return values[0]


def main():
    directory = Path(sys.argv[1])
    cluster = LocalCluster(directory, HistoryWriter(directory / "history.jsonl"), 7,
                           {"repair_delay": "10s", "memory_limit": "256MiB"})
    site = Site(directory / "site")

    def send_request(node, target, credential="operator", method="GET", body=b""):
        connection = Connection(site, node, site.read_token(credential), 8)
        return connection.get_response(target, method, body)

    def get_json(node, target):
        response = send_request(node, target)
        return json.loads(response.body) if response.status == 200 else {}

    def post_batch(node, begin, end):
        return send_request(node, f"/v1/feeds/0/batches?first_sequence={begin}", "feed-0", "POST",
                            HEADERS[begin:end].tobytes()).status == 200

    def find_feed_with_four_members():
        status = get_json(0, "/v1/status")
        is_ready = status.get("healthy") and len(status["feeds"][0]["replicas"]) == 4
        return is_ready and status["feeds"][0]

    cluster.start_servers()
    wait_until(lambda: get_json(0, "/v1/status").get("healthy"))
    wait_until(lambda: post_batch(0, 0, TAIL_BEGIN))
    feed = wait_until(find_feed_with_four_members)
    followers = [node for node in feed["replicas"] if node != feed["leader"]]
    stopped_nodes, erased_nodes = [feed["leader"], followers[0]], followers[1:]

    for node in stopped_nodes:
        cluster.machines[node].control.sync_delay_us = 1_500_000
    threading.Thread(target=post_batch, args=[feed["leader"], TAIL_BEGIN, len(HEADERS)]).start()
    time.sleep(0.3)  # If the batch has not reached `erased_nodes` yet, its retry is a new append.
    cluster.cut_power(stopped_nodes, RevertingRandom())
    for node in stopped_nodes:
        cluster.machines[node].control.sync_delay_us = NORMAL_SYNC_DELAY_US
    wait_until(lambda: post_batch(erased_nodes[0], TAIL_BEGIN, len(HEADERS)))

    for node in range(7):  # A restart also empties the caches.
        if node not in stopped_nodes:
            cluster.kill_node(node)
    for node in erased_nodes:
        cluster.machines[node].erase_disk()
    cluster.start_servers()
    answer = wait_until(lambda: get_json(stopped_nodes[0], "/v1/query?level=17&feeds=0&index=0"))
    check_answer(answer, (directory / "site/collector/key").read_bytes(), {0: HEADERS})


if __name__ == "__main__":
    main()
