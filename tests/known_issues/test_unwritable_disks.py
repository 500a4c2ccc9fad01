"""Nodes whose disks are full."""

import numpy as np
from harness.processes import wait_until
from harness.reference import HEADER
from harness.segment_files import FEED_LOG, list_segments
from known_issues.expected_failures import check_promise, expect_slow_failure

BATCH_SIZE = 1 << 20


def send_random_headers(cluster, feed, batch_count):
    generator = np.random.default_rng(0)
    headers = np.zeros(BATCH_SIZE, HEADER)
    for index in range(batch_count):
        for field in ("source", "destination"):
            headers[field] = generator.integers(1 << 32, size=BATCH_SIZE)
        assert cluster.api.post_batch(feed, index * BATCH_SIZE, headers).status == 200


@expect_slow_failure("a takeover needs a second copy of records beyond etcd's commit end")
def test_takeover_copies_no_segment_to_a_full_disk(start_cluster):
    cluster = start_cluster(node_count=3)
    wait_until(lambda: "next_sequence" in cluster.api.get_status()["feeds"][0])
    full_node = (cluster.api.get_status()["feeds"][0]["leader"] + 1) % 3
    cluster.kill_node(full_node)
    with open(cluster.nodes[full_node]["config_path"], "a") as config:
        config.write("disk_quota = 1\n")
    cluster.restart_node(full_node)
    wait_until(lambda: cluster.api.get_status()["nodes"][full_node].get("disk_usable_bytes") == 0)
    leader = cluster.api.get_status()["feeds"][0]["leader"]
    send_random_headers(cluster, 0, 3)

    cluster.kill_node(leader)
    wait_until(lambda: "next_sequence" in cluster.api.get_status()["feeds"][0])

    paths = list_segments(cluster.nodes[full_node], FEED_LOG)
    size = sum(path.stat().st_blocks * 512 for path in paths)
    check_promise(size < 1 << 20, f"the full disk stores {size} bytes of feed 0")
