"""Damage that exceeds the redundancy of a log."""

import os
import select
import signal

import pytest
from harness.reference import make_headers
from harness.segment_files import crash_nodes, read_feed_segments, restart_until_settled
from known_issues.expected_failures import check_promise, expect_failure

HEADERS = make_headers(0, 2**18, invalid_share=0)
FIRST_COUNT = 2**17


def terminate_process(pid):
    with open(os.pidfd_open(pid), "rb") as process:
        os.kill(pid, signal.SIGTERM)
        select.select([process], [], [])


@expect_failure("a rollback that etcd's commit end does not cover looks like a crash", strict=False)
@pytest.mark.parametrize("node_count, is_crash", [(1, True), (3, True), (1, False)])
def test_snapshots_from_just_before_a_crash_are_detected(start_cluster, node_count, is_crash):
    cluster = start_cluster(node_count=node_count)
    cluster.api.send_headers(0, HEADERS, end=FIRST_COUNT)
    snapshot = read_feed_segments(cluster)
    cluster.api.send_headers(0, HEADERS, begin=FIRST_COUNT)
    if is_crash:
        crash_nodes(cluster)
    else:
        terminate_process(cluster.nodes[0]["pid"])
    for path, content in snapshot.items():
        path.write_bytes(content)

    status = restart_until_settled(cluster)
    check_promise(status.get("next_sequence", len(HEADERS)) == len(HEADERS), status)
