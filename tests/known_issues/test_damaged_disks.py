"""Damage that exceeds the redundancy of a log."""

import pytest
from harness.reference import make_headers
from harness.segment_files import crash_nodes, read_feed_segments, restart_until_settled
from known_issues.expected_failures import check_promise, expect_failure

HEADERS = make_headers(0, 2**18, invalid_share=0)
FIRST_COUNT = 2**17


@expect_failure("a rollback that etcd's commit end does not cover looks like a crash", strict=False)
@pytest.mark.parametrize("node_count", [1, 3])
def test_snapshots_from_just_before_a_crash_are_detected(start_cluster, node_count):
    cluster = start_cluster(node_count=node_count)
    cluster.api.send_headers(0, HEADERS, end=FIRST_COUNT)
    snapshot = read_feed_segments(cluster)
    cluster.api.send_headers(0, HEADERS, begin=FIRST_COUNT)
    crash_nodes(cluster)
    for path, content in snapshot.items():
        path.write_bytes(content)

    status = restart_until_settled(cluster)
    check_promise(status.get("next_sequence", len(HEADERS)) == len(HEADERS), status)
