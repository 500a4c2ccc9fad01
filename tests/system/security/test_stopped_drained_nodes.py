"""Changes of the credentials and feed names between a drain and `remove-node`."""

from harness.api import Api
from harness.processes import wait_until


def test_feed_is_named_while_half_of_the_nodes_are_drained_and_stopped(start_cluster):
    cluster = start_cluster(node_count=6)
    api = Api([cluster.nodes[0]["http_address"]])
    for node in (5, 4, 3):
        assert api.request("PUT", f"/v1/nodes/{node}/drain").status == 200
        wait_until(lambda: api.get_status()["nodes"][node]["state"] == "drained")
        cluster.kill_node(node)

    response = api.request_once("PUT", "/v1/feeds/0/name?name=uplink")
    assert response.status == 200, response.body
