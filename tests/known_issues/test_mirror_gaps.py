"""standby_level=17, after a node could not send its parts to its mirror."""

import time

import numpy as np
from harness.api import Api
from harness.metrics import sum_counter
from harness.processes import wait_until
from harness.reference import make_headers
from known_issues.expected_failures import check_promise, expect_slow_failure
from known_issues.test_etcd_outages import suspend_etcd
from system.security.test_delayed_admin_requests import pause_process

LEVEL = 22
BATCH_SIZE = 2**19
RECONNECTION_SECONDS = 3


@expect_slow_failure("a coordinator does not know that a mirror lacks parts")
def test_hedge_fetches_no_part_after_a_mirror_has_missed_some(start_cluster):
    cluster = start_cluster("--set", "standby_level=17", "--memory-limit", "192MiB", node_count=6)
    apis = [Api([address]) for address in cluster.api.addresses]
    status = wait_until(lambda: (status := cluster.api.get_status())["healthy"] and status)
    leaders = status["feeds"][0]["leader"], status["publisher"]["leader"]
    owner = next(node for node in range(5) if node not in leaders and node + 1 not in leaders)
    mirror = owner + 1
    headers = make_headers(0, 2 << LEVEL, invalid_share=0)
    headers["source"], headers["destination"] = np.random.default_rng(0).integers(
        0, 2**32, (2, len(headers)))
    api = apis[leaders[0]]
    api.send_headers(0, headers, end=1 << LEVEL, batch_size=BATCH_SIZE)
    wait_until(lambda: sum_counter([apis[owner]], "tile_mirror_sent_bytes_total"))

    with suspend_etcd(cluster):  # The placement cannot change.
        with pause_process(cluster.nodes[mirror]["pid"]):
            api.send_headers(0, headers, begin=1 << LEVEL, batch_size=BATCH_SIZE)
            wait_until(lambda: sum_counter([apis[owner]], "tile_mirror_dropped_parts_total"))
        time.sleep(RECONNECTION_SECONDS)
        initial_count = sum_counter([apis[mirror]], "tile_mirror_fetched_parts_total")
        with pause_process(cluster.nodes[owner]["pid"]):
            api.query(level=LEVEL, index=1, feeds=0, exclude_sources="0.0.0.1/32")
        part_count = sum_counter([apis[mirror]], "tile_mirror_fetched_parts_total") - initial_count

    check_promise(part_count == 0, f"the hedge made the mirror fetch {part_count:.0f} parts")
