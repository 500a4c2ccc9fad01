"""Requests after the acceptance of a data loss."""

from urllib.parse import urlencode

from harness.segment_files import FEED_LOG, list_segments
from known_issues.expected_failures import check_promise, expect_failure
from system.recovery.test_accepted_losses import HEADERS
from system.recovery.test_forced_takeover import (discard_feed_log, format_current_time,
                                                  start_with_open_segment)
from system.recovery.test_loss_records import accept_loss
from system.recovery.test_records_beside_losses import list_copies, write_segments


@expect_failure("nothing records that the feed was idle")
def test_lost_period_excludes_the_idle_time_of_its_feed(start_cluster):
    cluster = start_cluster(node_count=1, feed_count=2)
    cluster.api.send_headers(0, HEADERS, end=1000)
    time_range = {"from": format_current_time()}
    cluster.api.send_headers(1, HEADERS, end=1000)
    time_range["to"] = format_current_time()
    cluster.stop()
    kept_paths = list_segments(cluster.nodes[0], FEED_LOG)
    start_with_open_segment(cluster)  # The lost segment begins after the range.
    cluster.api.send_headers(0, HEADERS, begin=1000, end=2000)
    assert cluster.api.query(**time_range)["valid_packets"] == 1000

    discard_feed_log(cluster, 0, kept_paths, next_sequence=1000)

    response = cluster.api.request("GET", "/v1/query?" + urlencode(time_range))
    check_promise(response.status != 410, response.body)
    assert response.json["valid_packets"] == 1000


@expect_failure("only the last lost record had the totals at the window's start")
def test_window_after_a_lost_segment_is_answered(start_cluster):
    cluster = start_cluster(node_count=1)
    name = write_segments(cluster, 2**16)
    cluster.stop()
    list_copies(cluster, name)[0].unlink()
    cluster.start()
    accept_loss(cluster, 0)

    response = cluster.api.request("GET", "/v1/query?level=17&index=8")

    check_promise(response.status == 200, response.body)
