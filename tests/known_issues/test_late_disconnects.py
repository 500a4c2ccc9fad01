"""An admin request whose client has abandoned it without the node's knowledge."""

from harness.api import Api
from known_issues.expected_failures import check_promise, expect_failure
from system.test_delayed_admin_requests import open_request, pause_process


@expect_failure("a request has no revision that would show it to be outdated", strict=False)
def test_delayed_request_of_an_open_connection_undoes_no_later_change(start_cluster):
    cluster = start_cluster()
    operator = Api([cluster.nodes[0]["http_address"]], cluster.read_token("operator"))
    with pause_process(cluster.nodes[2]["pid"]):
        connection = open_request(cluster, 2, "PUT", "/v1/feeds/0/name?name=outdated")
        for name in ("outdated", "current"):
            assert operator.request("PUT", f"/v1/feeds/0/name?name={name}").status == 200
    with connection:  # A proxy can keep it open after its client has left.
        assert connection.recv(1)

    feed_name = operator.get_json("/v1/feeds")["feeds"][0]["name"]
    check_promise(feed_name == "current", feed_name)
