"""A cold start of three hosts, of which the second has a clock that is 8 days behind."""

import time
from pathlib import Path

import pytest
from harness.api import Api
from harness.processes import wait_until
from harness.reference import make_headers
from known_issues.expected_failures import check_promise, expect_slow_failure
from system.queries.test_intervals import format_time, use_machine


@pytest.mark.parametrize("offset_seconds", [
    pytest.param(-8 * 86_400, marks=expect_slow_failure("a tie selects the earlier clock")), 0])
def test_one_host_with_an_early_clock_hides_no_packet_at_a_cold_start(
        start_cluster, tmp_path, monkeypatch, offset_seconds):
    cluster = start_cluster("--zones", 3, "--memory-limit", "512MiB", node_count=6)
    wait_until(lambda: cluster.api.get_status()["healthy"])
    api = Api(cluster.api.addresses[:1])
    headers = make_headers(0, 2000, invalid_share=0)
    for node in (2, 5):  # The third host stops first, so no takeover waits for it.
        cluster.kill_node(node)
    time.sleep(5)
    api.send_headers(0, headers, end=1000)
    for node in (0, 1, 3, 4):
        cluster.kill_node(node)
    for node in (0, 3):
        cluster.restart_node(node)
    time.sleep(5)
    with monkeypatch.context() as patch:
        use_machine(patch, Path("/proc"), tmp_path).control.clock_offset_seconds = offset_seconds
        for node in (1, 4):
            cluster.restart_node(node)
    time.sleep(3)
    send_time = time.time()
    api.send_headers(0, headers, 1000)
    for node in (2, 5):
        cluster.restart_node(node)
    wait_until(lambda: api.get_status()["healthy"])
    time.sleep(2)

    answer = api.query(**{"from": format_time(send_time - 1)})

    check_promise(answer["valid_packets"] == 1000, answer["windows"])
