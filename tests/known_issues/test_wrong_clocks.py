"""Steps of most clocks, which the cluster's median follows. Each cluster has one node."""

import datetime
import time
from urllib.parse import urlencode

from harness.reference import make_headers
from harness.reports import wait_for_report
from known_issues.expected_failures import check_promise, expect_failure, expect_slow_failure
from system.queries.test_clock_steps import machine  # noqa: F401
from system.recovery.test_forced_takeover import discard_feed_log

HEADERS = make_headers(0, 3000, invalid_share=0)


def format_time(seconds):
    return datetime.datetime.fromtimestamp(seconds, datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


@expect_failure("the times of a feed's frames never decrease")
def test_range_has_the_packets_that_follow_a_clock_correction(machine, start_cluster):  # noqa: F811
    api = start_cluster(node_count=1).api
    machine.control.clock_offset_seconds = 3600
    api.send_headers(0, HEADERS, end=1000)
    machine.control.clock_offset_seconds = 0

    time_range = {"from": format_time(time.time())}
    api.send_headers(0, HEADERS, begin=1000)
    time_range["to"] = format_time(time.time())

    answer = api.query(**time_range)
    check_promise(answer["valid_packets"] == 2000, answer)


@expect_failure("a lost period ends by the clock of the takeover")
def test_lost_period_covers_frames_with_future_times(machine, start_cluster):  # noqa: F811
    cluster = start_cluster(node_count=1)
    machine.control.clock_offset_seconds = 3600
    time_range = {"from": format_time(time.time() + 3600)}
    cluster.api.send_headers(0, HEADERS, end=1000)
    time_range["to"] = format_time(time.time() + 3600)
    cluster.api.send_headers(0, HEADERS, begin=1000)
    answer = cluster.api.query(**time_range)
    assert (answer["state"], answer["valid_packets"]) == ("sealed", 1000)
    machine.control.clock_offset_seconds = 0

    discard_feed_log(cluster, 0)

    machine.control.clock_offset_seconds = 3600  # The range's time has come.
    response = cluster.api.request("GET", "/v1/query?" + urlencode(time_range))
    assert response.status in (200, 410), response.body
    check_promise(response.status == 410, response.body)


@expect_slow_failure("after a step back by over 10 minutes, intervals restart at the new time")
def test_large_backward_step_changes_no_reported_period(machine, start_cluster):  # noqa: F811
    api = start_cluster(node_count=1, feed_count=3).api
    time.sleep(5.5 - time.time() % 5)
    first_time = time.time()
    api.send_headers(0, HEADERS, end=1000)
    period = {"from": format_time(first_time // 5 * 5), "to": format_time(first_time // 5 * 5 + 5)}
    assert wait_for_report(api, 1000, **period)["valid_packets"] == 1000
    machine.control.clock_offset_seconds = 900
    api.send_headers(1, HEADERS, end=1000)
    wait_for_report(api, 2000, **{"from": period["from"]})

    machine.control.clock_offset_seconds = round(first_time - time.time()) - 7
    time.sleep(9)
    api.send_headers(2, HEADERS, end=1000)
    time.sleep(15)

    report = api.get_json("/v1/report", **period)
    check_promise(report["valid_packets"] == 1000, report)
