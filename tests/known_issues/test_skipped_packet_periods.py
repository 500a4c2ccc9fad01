"""The period in which a report counts skipped packets."""

from harness.reference import make_headers
from harness.reports import wait_for_report
from known_issues.expected_failures import check_promise, expect_failure

IPV6_STATUS = 2


@expect_failure("a rollup takes the counts at the end of its last frame")
def test_trailing_skipped_packets_wait_for_the_next_valid_packet(start_cluster):
    api = start_cluster(node_count=1).api
    headers = make_headers(0, 6000, invalid_share=0)
    headers["status"][1000:] = IPV6_STATUS

    api.send_headers(0, headers)

    report = wait_for_report(api, 1000, **{"from": "-1h"})
    check_promise(not report.get("skipped_by_reason", {}).get("ipv6"), report)
