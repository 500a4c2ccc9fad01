"""Restarts of a collector whose interface or socket has long pauses."""

import time

import pytest
from harness.collection import open_collector
from harness.processes import TIMEOUT_SECONDS
from harness.sflow import SflowAgent, find_free_udp_port
from harness.streams import get_unobserved_seconds, interface, wait_for_totals  # noqa: F401
from system.collector_streams.test_loss import make_valid_headers

PAUSE_SECONDS = 1.5
DOWNTIME_SECONDS = 0.3


@pytest.mark.parametrize("kind", ["interface", "socket"])
def test_only_the_time_between_collectors_is_unobserved(request, start_cluster, kind):
    """The second of three collectors receives no packet."""
    cluster = start_cluster(node_count=1)
    if kind == "interface":
        name, send_packets = request.getfixturevalue("interface")
    else:
        agent, port = SflowAgent(1), find_free_udp_port()
        name = f"udp://:{port}"

        def send_packets(count):
            agent.send_headers(port, make_valid_headers(1, count))

    restart_seconds = []
    stop_time = None
    for packet_count, total_count in (10, 10), (0, 10), (10, 20):
        with open_collector(cluster, name) as collector:
            if stop_time is not None:
                restart_seconds.append(time.time() - stop_time)
                time.sleep(PAUSE_SECONDS)
            send_packets(packet_count)
            assert wait_for_totals(cluster, total_count) == [total_count, 0, 0]
            time.sleep(PAUSE_SECONDS)
            stop_time = time.time()
            collector.terminate()
            assert collector.wait(TIMEOUT_SECONDS) == 0
        time.sleep(DOWNTIME_SECONDS)

    assert wait_for_totals(cluster, 20) == [20, 0, 0]
    assert 2 * DOWNTIME_SECONDS <= get_unobserved_seconds(cluster) <= sum(restart_seconds)


def test_stop_soon_after_a_packet_is_unobserved_since_that_packet(start_cluster, request):
    """A collector records no pause of under 0.5 s before its stop."""
    cluster = start_cluster(node_count=1)
    name, send_packets = request.getfixturevalue("interface")
    with open_collector(cluster, name) as collector:
        send_time = time.time()
        send_packets(10)
        wait_for_totals(cluster, 10)
        stop_time = time.time()
        collector.terminate()
        assert collector.wait(TIMEOUT_SECONDS) == 0
    time.sleep(DOWNTIME_SECONDS)
    with open_collector(cluster, name):
        max_seconds = time.time() - max(send_time, stop_time - 0.5)
        send_packets(10)
        assert wait_for_totals(cluster, 20) == [20, 0, 0]
    assert DOWNTIME_SECONDS <= get_unobserved_seconds(cluster) <= max_seconds
