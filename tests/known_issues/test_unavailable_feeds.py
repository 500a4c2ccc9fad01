"""Requests that hold a node's resources while they wait for an unavailable feed."""

import pytest
from known_issues.expected_failures import check_promise, expect_slow_failure
from system.failover.test_blocked_feed import list_refusal_times
from system.failover.test_unreachable_feed import list_statuses_of_other_feed


@expect_slow_failure("the queries hold their slots until a node has seen one of them fail")
def test_blocked_feed_causes_no_refusal_for_other_feeds(start_cluster):
    refusal_times = list_refusal_times(start_cluster)

    check_promise(not refusal_times, f"{refusal_times=}")


@expect_slow_failure("a request reserves the memory of its response before it waits for a feed")
@pytest.mark.parametrize("target", ["/v1/history?level=17&feeds={feed}",
                                    "/v1/windows?level=17&feeds={feed}"])
def test_large_responses_of_an_unreachable_feed_cause_no_refusal(start_cluster, target):
    statuses = list_statuses_of_other_feed(start_cluster, target, target)

    check_promise(429 not in statuses, f"{statuses=}")
