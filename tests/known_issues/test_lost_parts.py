"""Frames whose parts were lost before a recovery."""

from known_issues.expected_failures import check_promise, expect_failure
from system.recovery.test_host_loss import recover_without_two_hosts, site  # noqa: F401


@expect_failure("recover keeps the manifests of frames whose parts are lost")
def test_open_window_is_answered_or_expired_after_an_accepted_loss_of_parts(site):  # noqa: F811
    recover_without_two_hosts(site)
    response = site.connect_as("ana").request("GET", "/v1/query?level=27&index=open&feeds=0")
    check_promise(response.status in (200, 410), response.body)
