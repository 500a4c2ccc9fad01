"""Requests after the acceptance of a data loss."""

from urllib.parse import urlencode

from harness.segment_files import FEED_LOG, list_segments
from known_issues.expected_failures import check_promise, expect_failure
from system.recovery.test_accepted_losses import HEADERS
from system.recovery.test_forced_takeover import (discard_feed_log, format_current_time,
                                                  start_with_open_segment)
from system.recovery.test_records_beside_losses import accept_loss_of_last_segment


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


@expect_failure("a lookup by sequence number ignores the acceptance")
def test_time_range_at_the_start_of_an_accepted_loss_gets_410(start_cluster):
    cluster = start_cluster(node_count=1)
    time_range = accept_loss_of_last_segment(cluster)

    response = cluster.api.request("GET", "/v1/query?" + urlencode(time_range))

    check_promise(response.status == 410, response.body)
