"""Frames whose parts were lost before a recovery."""

import time

from harness.processes import wait_until
from known_issues.expected_failures import check_promise, expect_failure
from system.recovery.test_host_loss import recover_without_two_hosts, site  # noqa: F401


@expect_failure("recover keeps the manifests of frames whose parts are lost")
def test_open_window_is_answered_or_expired_after_an_accepted_loss_of_parts(site):  # noqa: F811
    recover_without_two_hosts(site)
    response = site.connect_as("ana").request("GET", "/v1/query?level=27&index=open&feeds=0")
    check_promise(response.status in (200, 410), response.body)


@expect_failure("a new leader accepts a loss of parts only once every node has answered")
def test_dead_leader_is_drained_after_an_accepted_loss_of_parts(site):  # noqa: F811
    recover_without_two_hosts(site)
    site.wait_until_healthy()
    leader = site.get_status()["feeds"][0]["leader"]
    site.stop_processes(f"node-{leader}")
    site.run_as("operator", "admin", "drain-node", leader)
    wait_until(lambda: (feed := site.get_status()["feeds"][0]).get("leader") != leader
               and feed.get("unavailable_segments"))

    def is_drained():
        return site.get_status()["nodes"][leader]["state"] == "drained"

    deadline = time.monotonic() + 15
    wait_until(lambda: is_drained() or time.monotonic() > deadline)
    was_drained = is_drained()

    site.erase_data(f"node-{leader}")  # The documented workaround.
    site.start_nodes([leader])
    wait_until(is_drained)
    check_promise(was_drained, f"node={leader} was drained only after it had started again")
