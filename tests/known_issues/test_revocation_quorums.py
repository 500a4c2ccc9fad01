"""Revocations while nodes with outdated or missing stored voters are unreachable."""

from harness.processes import wait_until
from known_issues.expected_failures import check_promise, expect_failure, expect_slow_failure
from system.test_credential_faults import connect_to_node, pause_processes
from system.test_etcd_loss import site  # noqa: F401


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


@expect_slow_failure("a removed node is assumed to be stopped")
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
    check_promise(response.status == 503, response.body)


@expect_failure("a failed node's stored voters include a removed node", strict=False)
def test_revocation_succeeds_after_two_of_three_nodes_are_replaced(site):  # noqa: F811
    site.create_cluster()
    api = connect_to_node(site, "operator", 0)
    site.stop_processes("node-2")
    add_nodes(site, [3, 4])
    drain_nodes(api, [2, 1])
    site.stop_processes("node-1")
    remove_node(api, 1)

    response = api.request_once("DELETE", "/v1/credentials/ana")
    check_promise(response.status == 200, response.body)


@expect_failure("a rebuilt etcd has no voters of a stopped node")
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
    check_promise(response.status == 200, response.body)
