"""A node is added while half of the others are unreachable."""

from harness.processes import wait_until
from system.security.test_credential_faults import connect_to_node, pause_processes
from system.metadata.test_etcd_loss import Site, site  # noqa: F401


def test_added_node_completes_no_revocation_that_half_of_the_others_lack(
        site: Site) -> None:  # noqa: F811
    """Paused nodes look like cut-off ones, which confirm each other's table."""
    site.create_cluster(node_count=4)
    site.write_files(5, *site.etcd_option, "--set", "memory_limit=256MiB")
    with pause_processes(site, "node-2", "node-3"):
        site.start_nodes([4])
        wait_until(lambda: "serves http_address" in (site.directory / "node-4.log").read_text())
        response = connect_to_node(site, "operator", 0).request_once(
            "DELETE", "/v1/credentials/ana")

    assert response.status == 503, response.status
