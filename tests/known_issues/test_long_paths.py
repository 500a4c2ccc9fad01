"""A handover between collectors whose paths differ by more than kMaxPathDelay."""

from known_issues.expected_failures import check_promise, expect_slow_failure
from system.collector_streams.test_delayed_paths import cluster, hand_over_feed  # noqa: F401


@expect_slow_failure("the packets of an interface have no sequence numbers")
def test_successor_that_receives_packets_2_seconds_later_adds_no_duplicate(cluster):  # noqa: F811
    answer = hand_over_feed(cluster, "interface", delay_seconds=2)

    check_promise(answer["valid_packets"] == answer["unique_links"], answer)
