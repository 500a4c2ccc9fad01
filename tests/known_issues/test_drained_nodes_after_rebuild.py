"""Drained nodes that have not run since a rebuild of etcd."""

from harness.processes import wait_until
from known_issues.expected_failures import check_promise, expect_slow_failure
from system.security.test_credential_faults import connect_to_node
from system.security.test_revocation_quorums import drain_nodes


@expect_slow_failure("a rebuild forgets that a drained node's audit records are copied")
def test_audit_listing_after_a_rebuild_needs_no_drained_node(site):
    site.create_cluster(node_count=6)
    api = connect_to_node(site, "operator", 0)
    drain_nodes(api, [3, 4, 5])
    site.stop_processes(*(f"node-{node}" for node in range(6)))
    site.replace_etcd()
    site.recover_etcd(site.write_inventories(range(6)))
    site.start_nodes(range(3))
    wait_until(lambda: api.get_status()["healthy"])

    listing = api.get_json("/v1/audit")

    check_promise(listing["unreachable_nodes"] == [], listing)
