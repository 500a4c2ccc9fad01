"""Revocations while earlier voters of the credential table are unreachable."""

import json

from harness.processes import wait_until
from system.security.test_credential_faults import connect_to_node, pause_processes
from system.metadata.test_etcd_loss import site  # noqa: F401


def add_nodes(site, nodes):  # noqa: F811
    site.write_files(max(nodes) + 1, *site.etcd_option, "--set", "memory_limit=256MiB")
    site.start_nodes(nodes)
    for node in nodes:
        log_path = site.directory / f"node-{node}.log"
        wait_until(lambda: "serves http_address" in log_path.read_text())


def drain_nodes(api, nodes):
    for node in nodes:
        wait_until(lambda: api.request("PUT", f"/v1/nodes/{node}/drain").status == 200)
    wait_until(lambda: all(api.get_status()["nodes"][node]["state"] == "drained" for node in nodes))


def remove_node(api, node):
    wait_until(lambda: api.request("DELETE", f"/v1/nodes/{node}").status == 200)


def test_removal_of_cut_off_nodes_completes_no_revocation_that_they_lack(site):  # noqa: F811
    """Paused nodes look like cut-off ones, which confirm each other's table."""
    site.create_cluster(node_count=4)
    api = connect_to_node(site, "operator", 0)
    drain_nodes(api, [3])  # Leaves at most one copy of each log on the paused nodes.
    assert api.request("DELETE", "/v1/nodes/3/drain").status == 200
    with pause_processes(site, "node-2", "node-3"):
        add_nodes(site, [4])
        drain_nodes(api, [2, 3])
        for node in (2, 3):
            remove_node(api, node)
        response = api.request_once("DELETE", "/v1/credentials/ana")
        assert response.status == 503 and "nodes=2-3" in response.json["message"], response.body

        site.running["node-3"].kill()
        site.run_as("operator", "admin", "remove-node", 3, "--confirm-stopped")
        assert api.request_once("DELETE", "/v1/credentials/ana").status == 404
        assert api.request_once("PUT", "/v1/feeds/0/name?name=uplink").status == 200


def test_node_that_is_up_cannot_be_confirmed_as_stopped(site):  # noqa: F811
    site.create_cluster(node_count=4)
    api = connect_to_node(site, "operator", 0)
    drain_nodes(api, [3])

    assert api.request("DELETE", "/v1/nodes/3?confirm_stopped=true").status == 409
    assert api.request("DELETE", "/v1/nodes/3?confirm_stopped=yes").status == 400


def test_voters_follow_an_added_node_without_an_admin_change(site):  # noqa: F811
    site.create_cluster()
    add_nodes(site, [3])

    for name in ("credentials.json", "feed-names.json"):
        path = site.data / "node-0" / name
        wait_until(lambda: json.loads(path.read_text())["voters"]["sets"] == ["0-3"])


def test_revocation_succeeds_after_two_of_three_nodes_are_replaced(site):  # noqa: F811
    site.create_cluster()
    api = connect_to_node(site, "operator", 0)
    site.stop_processes("node-2")
    add_nodes(site, [3, 4])
    drain_nodes(api, [2, 1])
    site.stop_processes("node-1")
    remove_node(api, 1)

    response = api.request_once("DELETE", "/v1/credentials/ana")
    assert response.status == 200, response.body


def test_revocation_succeeds_after_recover_with_half_of_the_nodes_drained(site):  # noqa: F811
    site.create_cluster(node_count=6)
    api = connect_to_node(site, "operator", 0)
    drain_nodes(api, [3, 4, 5])
    site.stop_processes(*(f"node-{node}" for node in range(6)))
    site.replace_etcd()
    site.recover_etcd(site.write_inventories(range(6)))
    site.start_nodes(range(3))
    wait_until(lambda: api.get_status()["healthy"])

    response = api.request_once("DELETE", "/v1/credentials/ana")
    assert response.status == 200, response.body
