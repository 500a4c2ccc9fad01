"""Limits the link of the only active feed's leader, and prints whether it keeps that feed.

Must be the first process of private network, mount and PID namespaces. argv[1] is a directory.
"""

import itertools
import sys
import threading
import time
from pathlib import Path

import numpy as np
from harness.api import Api
from harness.processes import wait_until
from harness.reference import HEADER
from promises.connection import Site
from promises.history import HistoryWriter
from promises.local_cluster import LocalCluster

BATCH_SIZE = 40_000
WARMUP_SECONDS = 20
FAULT_SECONDS = 10  # Twice the time for which a link must be congested.


def send_batches(api):
    generator = np.random.default_rng(0)
    headers = np.zeros(BATCH_SIZE, HEADER)
    for sequence in itertools.count(0, BATCH_SIZE):
        headers["source"], headers["destination"] = generator.integers(0, 2**32, (2, BATCH_SIZE))
        assert api.post_batch(0, sequence, headers).status == 200
        time.sleep(0.5)


def main():
    directory = Path(sys.argv[1])
    cluster = LocalCluster(directory, HistoryWriter(directory / "history.jsonl"), 4, {})
    cluster.start_servers()
    site = Site(directory / "site")
    api, feed_api = (Api(list(site.addresses.values()), site.read_token(name), site.tls_context)
                     for name in ("operator", "feed-0"))
    wait_until(lambda: api.get_status()["feeds"][0].get("leader") is not None)
    sender = threading.Thread(target=send_batches, args=[feed_api], daemon=True)
    sender.start()
    time.sleep(WARMUP_SECONDS)
    leader = api.get_status()["feeds"][0]["leader"]
    api.addresses = feed_api.addresses = [
        address for node, address in site.addresses.items() if node != leader]
    with cluster.network.limit_bandwidth(cluster.node_hosts[leader], 15):
        time.sleep(FAULT_SECONDS)
        is_kept = api.get_status()["feeds"][0]["leader"] == leader
    assert sender.is_alive()
    print("kept" if is_kept else "moved")


if __name__ == "__main__":
    main()
