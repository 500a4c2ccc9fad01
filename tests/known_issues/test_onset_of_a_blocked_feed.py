"""The first queries of a feed that waits for its takeover."""

from known_issues.expected_failures import check_promise, expect_slow_failure
from system.failover.test_blocked_feed import list_refusal_times


@expect_slow_failure("the queries hold their slots until a node has seen one of them fail")
def test_blocked_feed_causes_no_refusal_for_other_feeds(start_cluster):
    refusal_times = list_refusal_times(start_cluster)

    check_promise(not refusal_times, f"{refusal_times=}")
