"""Damage that exceeds the redundancy of a log."""

import pytest
from harness.reference import make_headers
from harness.segment_files import crash_nodes, read_feed_segments, restart_until_settled
from known_issues.expected_failures import check_promise, expect_failure
from system.recovery.test_data_loss import restart_cluster
from system.recovery.test_forced_takeover import discard_feed_log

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


@expect_failure("a forced takeover accepts the loss of open segments and parts only")
def test_forced_takeover_accepts_the_loss_of_a_closed_segment(start_cluster):
    cluster = start_cluster()
    cluster.api.send_headers(0, HEADERS, end=FIRST_COUNT)
    restart_cluster(cluster)  # Closes the segment.
    cluster.api.send_headers(0, HEADERS, begin=FIRST_COUNT)
    discard_feed_log(cluster, 0, next_sequence=FIRST_COUNT)

    response = cluster.api.request("GET", "/v1/query?level=17&index=0&metrics=all")
    check_promise(response.status == 410, response.body)
