"""Damage that exceeds the redundancy of a log."""

import time

import pytest
from harness.processes import run_trafmat, wait_until
from harness.reference import make_headers
from harness.segment_files import (crash_nodes, invert_byte, read_feed_segments,
                                   restart_until_settled)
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


@expect_failure("etcd records only a loss that reaches the end of its segment")
def test_loss_of_a_corrupt_record_inside_a_segment_is_accepted(start_cluster):
    cluster = start_cluster("--set", "scrub_interval=1s", node_count=1)
    cluster.api.send_headers(0, HEADERS, batch_size=FIRST_COUNT)
    cluster.stop()
    cluster.start()  # Closes the segment.
    wait_until(lambda: cluster.api.get_status()["healthy"])
    cluster.stop()
    invert_byte(max(read_feed_segments(cluster), key=lambda path: path.stat().st_size), 3 * 4096)
    cluster.start()
    wait_until(lambda: cluster.api.get_status()["feeds"][0].get("unavailable_segments"))

    run_trafmat("recover", "--config", cluster.nodes[0]["config_path"],
                "--force-takeover", 0, "--accept-data-loss")

    time.sleep(2)
    status = cluster.api.get_status()
    check_promise(status["healthy"], status["warnings"])
