"""A node that gets SIGTERM stores the commit ends of its logs in etcd."""

import os
import select
import signal
from collections.abc import Callable

from harness.cluster import Cluster
from harness.processes import TIMEOUT_SECONDS
from harness.reference import make_headers
from harness.segment_files import read_feed_segments, restart_until_settled

HEADERS = make_headers(0, 2**18, invalid_share=0)
FIRST_COUNT = 2**17


def terminate_process(pid: int) -> None:
    with open(os.pidfd_open(pid), "rb") as process:
        os.kill(pid, signal.SIGTERM)
        assert select.select([process], [], [], TIMEOUT_SECONDS)[0]


def test_snapshots_from_just_before_a_stop_are_detected(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(node_count=1)
    cluster.api.send_headers(0, HEADERS, end=FIRST_COUNT)
    snapshot = read_feed_segments(cluster)
    cluster.api.send_headers(0, HEADERS, begin=FIRST_COUNT)
    terminate_process(cluster.nodes[0]["pid"])
    for path, content in snapshot.items():
        path.write_bytes(content)

    status = restart_until_settled(cluster)
    assert status.get("next_sequence", len(HEADERS)) == len(HEADERS), status
