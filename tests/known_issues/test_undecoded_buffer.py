"""A collector that starts during an outage keeps its datagrams undecoded."""

from harness.processes import wait_until
from harness.sflow import SflowAgent
from known_issues.expected_failures import check_promise, expect_failure
from system.collector_streams.test_loss import (  # noqa: F401
    WINDOW_SIZE, get_feed, make_valid_headers, start_collector, wait_for_total)


@expect_failure("undecoded datagrams take several times the space of their frames")
def test_buffer_that_holds_the_frames_of_an_outage_loses_no_sample(
        cluster, start_collector):  # noqa: F811
    """Release 0.3.0 kept these samples in the same buffer."""
    cluster.kill_node(0)
    collector = start_collector(cluster, "--buffer-size", "1536KiB")
    agent = SflowAgent(1)
    agent.send_headers(collector.port, make_valid_headers(1, 2 * WINDOW_SIZE))
    cluster.restart_node(0)
    wait_until(lambda: get_feed(cluster).get("valid_packets"))
    agent.send_headers(collector.port, make_valid_headers(2, 10))

    status = wait_for_total(cluster, agent.sample_count)

    check_promise(status["lost_packets"] == 0, status)
