"""Only the leader that has seen a clock behind recognizes its return."""

from known_issues.expected_failures import check_promise, expect_failure
from system.queries.test_clock_corrections import request_range, send_headers
from system.queries.test_clock_steps import machine  # noqa: F401


@expect_failure("a new leader cannot tell a forward step from an idle feed")
def test_range_spans_an_early_clock_that_a_restart_corrects(machine, start_cluster):  # noqa: F811
    cluster = start_cluster(node_count=1)
    send_headers(machine, cluster.api, 0, 0, 1000)
    machine.control.clock_offset_seconds = -86_400
    send_headers(machine, cluster.api, 0, 1000, 2000)
    cluster.kill_node(0)
    machine.control.clock_offset_seconds = 0
    cluster.restart_node(0)
    send_headers(machine, cluster.api, 0, 2000, 3000)

    response = request_range(cluster.api, {"from": "-1h"})

    check_promise(response.status == 200, response.body)
    assert response.json["valid_packets"] == 3000
