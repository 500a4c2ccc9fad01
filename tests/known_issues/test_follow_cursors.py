"""Follow cursors across a forced takeover."""

from harness.processes import wait_until
from harness.reference import make_headers
from known_issues.expected_failures import check_promise, expect_failure
from system.test_forced_takeover import discard_feed_log


@expect_failure("a cursor does not state which history of the feed it belongs to", strict=False)
def test_cursor_skips_no_window_that_replaced_a_discarded_one(start_cluster):
    cluster = start_cluster()
    cluster.api.send_headers(0, make_headers(0, 2**17, invalid_share=0), batch_size=2**17)
    cursor = wait_until(lambda: (page := cluster.api.get_json(
        "/v1/follow", level=17, cursor="17,0:0"))["answers"] and page["cursor"])
    discard_feed_log(cluster, 0)
    cluster.stop()
    cluster.start()
    cluster.api.send_headers(0, make_headers(1, 2**18, invalid_share=0), batch_size=2**18)

    wait_until(lambda: cluster.api.request("GET", "/v1/query?level=18").status == 200)
    response = cluster.api.request("GET", f"/v1/follow?level=17&cursor={cursor}")
    check_promise(response.status == 410 or len(response.json.get("answers", [])) == 2,
                  (response.status, response.body[:200]))
