"""A long time range is answered by the standbys of a failed owner, also without etcd."""

import json
import os
import signal

from harness.processes import suspend_process, wait_until
from harness.reference import make_headers
from system.queries.test_range_jobs import ASYNC, OPTIONS

BATCH_COUNT = 200


def test_job_replaces_a_failed_owner_without_etcd(start_cluster):
    cluster = start_cluster(*OPTIONS, feed_count=1)
    headers = make_headers(0, 1024, invalid_share=0).repeat(1024)
    for index in range(BATCH_COUNT):
        assert cluster.api.post_batch(0, index * len(headers), headers).status == 200
    wait_until(lambda: cluster.api.get_status()["healthy"])
    status = cluster.api.get_status()
    victim = min({0, 1, 2} - {status["feeds"][0]["leader"], status["publisher"]["leader"]})
    cluster.api.addresses = [cluster.nodes[(victim + 1) % 3]["http_address"]]
    assert cluster.api.request("GET", "/v1/query?from=-1h&top=1", headers=ASYNC).status == 202

    etcd_pids = [member["pid"] for member in json.loads(cluster.cluster_file.read_text())["etcd"]]
    try:
        for pid in etcd_pids:
            suspend_process(pid)
        cluster.kill_node(victim)
        answer = cluster.api.query(**{"from": "-1h"}, top=2, exclude_sources="0.0.0.1/32")
    finally:
        for pid in etcd_pids:
            os.kill(pid, signal.SIGCONT)
    assert answer["valid_packets"] == BATCH_COUNT * len(headers)
